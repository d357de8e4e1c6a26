#pragma once

#include <span>

#include "abi/system_call_bytes.h"
#include "agent/base/system.h"
#include "agent/entering/instructions.h"

namespace pagelend::agent {

/// What machine code seems to ask for by `syscall` instructions of its own.
struct RawCalls {
  /// Adds what it finds in `code`, which is loaded at `address`.
  void search(Code code, uintptr_t address);
  /// The same for the one call that follows `code`, but for rings.
  void add_call(Code code);
  void add_number(uint32_t number);
  /// The same for all the code in an ELF file. Only one thread at a time may call it.
  void search_file(long file);

  /// mmap or madvise. Go's programs call them so, and some of Rust's.
  bool changes_memory = false;
  bool calls_mprotect = false;
  bool calls_mremap = false;
  /// Any call that reads or maps a file, or submits AIO.
  bool reads = false;
  /// Each loads io_uring_setup's number, goes on with instructions that would do the same at
  /// another address, and ends just before the `syscall`. Unused ones are empty.
  std::array<Range, 32> ring_sites{};
};

/// Those in the running program's own file.
RawCalls raw_calls_of_program();

}  // namespace pagelend::agent
