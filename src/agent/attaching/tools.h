#pragma once

// Tools that take a program's memory or its system calls into their own hands.

namespace pagelend::agent {

/// Whether an emulator, such as Valgrind or QEMU, makes this process's system calls for it. The
/// emulator is itself a program of the job, which has been paged or warned of already.
bool is_emulated();

/// Whether the program has a sanitizer that maps its heap, and terabytes of shadow, by itself.
bool has_sanitizer();

}  // namespace pagelend::agent
