#pragma once

#include "agent/process.h"

namespace pagelend::agent {

/// While it lasts, no other thread moves a position in that index, here or in another process of
/// the job. Block signals first.
class PositionHeld {
 public:
  explicit PositionHeld(uint64_t inode);
  PositionHeld(const PositionHeld&) = delete;
  PositionHeld& operator=(const PositionHeld&) = delete;
  ~PositionHeld();

 private:
  std::scoped_lock<Lock> among_threads_;
  std::atomic<uint32_t>* turns_ = nullptr;
  uint32_t turn_ = 0;
};

}  // namespace pagelend::agent
