#pragma once

#include "ahead/runtime/base.h"

namespace pagelend::ahead::runtime {

/// Stands in for the job's `malloc` and its kin in one strand. The real ones make system calls, and
/// abort when they find a heap that the thread is changing. Blocks lie at addresses that no process
/// can map, so they read as zeros and cost the job nothing.
class Heap {
 public:
  /// It inherits the blocks of `first`, if there is one, and has no others.
  void start(const Heap* first);
  /// Does the call, and puts its result in rax. False if an access to memory has failed.
  bool serve(StandIn call, Registers& registers);

 private:
  static constexpr size_t kBins = 40;

  /// A block that has been freed. Their lists end at number 0.
  struct Freed {
    uint32_t block;
    uint16_t next;
  };

  uint64_t allocate(uint64_t bytes, bool may_be_used);
  bool reallocate(uint64_t block, uint64_t bytes, uint64_t& result);
  void release(uint64_t block);

  /// Bin n has the blocks of 2^n bytes.
  std::array<uint32_t, kBins> used_blocks_;
  std::array<uint16_t, kBins> first_freed_;
  uint16_t first_spare_;
  uint16_t last_taken_;
  std::array<Freed, 480> freed_;
};
static_assert(Span::kHeaps + kMaxStrands * sizeof(Heap) <= Span::kCopies);

}  // namespace pagelend::ahead::runtime
