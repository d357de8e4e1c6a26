#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <unordered_map>
#include <vector>

#include "ahead/registers.h"
#include "ahead/scout/shadow_memory.h"

namespace pagelend::ahead {

/// Stands in for the job's `malloc` and its kin during a run. The real ones make system calls, and
/// abort when they find a heap that the run has copied piecemeal while the thread was changing it.
/// Blocks lie at addresses that no process can map, so they read as zeros and cost the job nothing.
class Allocator {
 public:
  enum class Call : uint8_t { malloc, calloc, realloc, free };

  explicit Allocator(ShadowMemory& memory) : memory_(memory) {}

  /// Replaces the functions of the program or library that is loaded at `image`, if one is.
  void replace_in(const JobMemory& job, uint64_t image);
  /// The function that starts at this address, if it is replaced.
  std::optional<Call> call_at(uint64_t address) const;

  /// Forgets all blocks.
  void clear();

  /// Does the call, and returns from it.
  void serve(Call call, Registers& registers);

 private:
  /// Blocks of one size, which is a power of two.
  struct Bin {
    uint64_t used_bytes = 0;
    std::vector<uint64_t> freed;
  };

  uint64_t allocate(uint64_t bytes, bool zeroed);
  uint64_t reallocate(uint64_t block, uint64_t bytes);
  void release(uint64_t block);
  uint64_t word_at(uint64_t address);

  ShadowMemory& memory_;
  std::unordered_map<uint64_t, Call> calls_;
  std::array<Bin, 40> bins_;
};

}  // namespace pagelend::ahead
