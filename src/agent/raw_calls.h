#pragma once

#include <cstddef>
#include <span>

namespace pagelend::agent {

/// Whether this machine code seems to call mmap or madvise by a `syscall` instruction of its own.
bool has_raw_memory_call(std::span<const unsigned char> code);

/// The same for the running program's own file. Go's programs do, and some of Rust's.
bool program_has_raw_memory_call();

}  // namespace pagelend::agent
