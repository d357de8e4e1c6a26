#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <unordered_map>
#include <vector>

#include "ahead/registers.h"
#include "ahead/scout/shadow_memory.h"

namespace pagelend::ahead {

/// Stands in for the job's `malloc` and its kin, its locks and its clocks during a run. The real
/// ones make system calls, and abort when they find a heap that the run has copied piecemeal while
/// the thread was changing it. Blocks lie at addresses that no process can map, so they read as
/// zeros and cost the job nothing.
class StandIns {
 public:
  enum class Call : uint8_t { malloc, calloc, realloc, free, memalign, posix_memalign, nothing };

  explicit StandIns(ShadowMemory& memory) : memory_(memory) {}

  /// Replaces the functions of the program or library that is loaded at `image`, if one is.
  void replace_in(const JobMemory& job, uint64_t image);
  /// The function that starts at this address, if it is replaced.
  std::optional<Call> call_at(uint64_t address) const;

  /// Forgets all blocks.
  void clear();
  /// The strand inherits the blocks of the first.
  void split(size_t strand);

  /// Does the call and gives its result, or nothing if an access to memory has failed.
  std::optional<uint64_t> serve(Call call, size_t strand, const Registers& registers);
  /// The result of a system call that a run can do without, such as one that writes output.
  static std::optional<uint64_t> pretend(const Registers& registers);

 private:
  /// Blocks of one size, which is a power of two.
  struct Bin {
    uint64_t used_bytes = 0;
    std::vector<uint64_t> freed;
  };
  using Heap = std::array<Bin, 40>;

  static uint64_t allocate(Heap& heap, uint64_t bytes, bool zeroed);
  std::optional<uint64_t> reallocate(Heap& heap, uint64_t block, uint64_t bytes);
  static void release(Heap& heap, uint64_t block);

  ShadowMemory& memory_;
  std::unordered_map<uint64_t, Call> calls_;
  std::vector<Heap> heaps_ = std::vector<Heap>(1);
};

}  // namespace pagelend::ahead
