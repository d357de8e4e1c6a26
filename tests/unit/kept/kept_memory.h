#pragma once

#include <sys/mman.h>

#include "core/kept/record.h"
#include "restart/mapped_memory.h"

namespace pagelend::test {

/// The files of one daemon's kept::Heap.
struct KeptMemory {
  /// What the files hold now, for as long as the result lasts.
  struct Left {
    holder::MappedMemory records;
    holder::MappedMemory frames;
    kept::Estate estate{records.bytes(), frames.bytes(), {}};
  };
  Left left() const {
    return {holder::MappedMemory(records.get()), holder::MappedMemory(frames.get())};
  }

  Fd records{memfd_create("records", 0)};
  Fd frames{memfd_create("frames", 0)};
};

}  // namespace pagelend::test
