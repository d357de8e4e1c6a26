#pragma once

// What eviction needs to have the kernel reclaim a half, which the kernel refuses while anything
// else refers to it. Nothing else shows a pin on memory that cannot be moved.

#include "agent/system.h"

namespace pagelend::agent {

/// Writes to a half without changing it, which ends both its sharing with a forked process and
/// MADV_FREE. It never waits: false if the half is missing, write-protected or not writable.
bool touch(Range half);

/// The kernel reclaims no page that is still queued on another processor, as the newest are.
void empty_page_queues();

/// Lets the calling thread at memory that has a protection key.
void allow_every_key();

/// Refers to one half at a time, which keeps the kernel from reclaiming it.
class Holder {
 public:
  Holder();

  /// False if it cannot be read, or a sandbox forbids this. The node fills it if it is missing.
  bool hold(Range half) const;
  /// Copies it as it is now, and lets go.
  void release(std::byte* copy) const;

 private:
  int pipe_[2] = {-1, -1};
  int32_t thread_;
};

/// The half that has had MADV_FREE and may still be there. A forked child inherits it.
extern constinit std::atomic<uintptr_t> freed_half;  // NOLINT(*-dynamic-static-initializers)

/// For a new child, before it attaches: takes back its own copy of that half.
void keep_inherited_half();

}  // namespace pagelend::agent
