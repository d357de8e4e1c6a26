#pragma once

#include <filesystem>

#include "ahead/scout_policy.h"
#include "core/memory/resident_set.h"
#include "os/event_loop.h"

namespace pagelend::ahead {

/// Shares a node's memory and link among its scouts. It outlives them.
class ScoutPool {
 public:
  ScoutPool(EventLoop& loop, Memory& memory, ResidentSet& resident);

  EventLoop& loop() const { return loop_; }
  /// It lies beside the running program.
  const std::filesystem::path& program() const { return program_; }
  const Allowance& allowance() const { return allowance_; }

  /// Call it at each stall, to keep the allowance up to date.
  void sample_load();

  size_t scouts() const { return scouts_; }
  bool full() const;

  /// What all caches of lines take. They cannot be evicted, so they get at most a third of the
  /// node.
  size_t line_pages = 0;
  size_t room_for_lines() const {
    return memory_.limit() / 3 - std::min(memory_.limit() / 3, line_pages);
  }

  /// One scout's share, for as long as this exists.
  class Seat {
   public:
    /// `threads` is how many of its process are likely to want one.
    explicit Seat(ScoutPool& pool, size_t threads = 1);
    Seat(const Seat&) = delete;
    Seat& operator=(const Seat&) = delete;
    ~Seat();

    /// The node has made room for the scout's memory.
    bool ready() const { return *charged_ > 0; }
    /// For copies, and in all.
    size_t bytes() const { return pages_ * kPageBytes; }
    size_t charged_bytes() const;
    /// Its runner has this much. That is charged on top.
    void pay_for_code(size_t bytes);

   private:
    void charge(ptrdiff_t pages);

    ScoutPool& pool_;
    ptrdiff_t pages_;
    ptrdiff_t code_pages_ = 0;
    /// The pages for which room has been made.
    std::shared_ptr<ptrdiff_t> charged_ = std::make_shared<ptrdiff_t>(0);
  };

 private:
  void share_out();

  EventLoop& loop_;
  Memory& memory_;
  ResidentSet& resident_;
  std::filesystem::path program_;
  size_t max_scouts_;
  size_t scouts_ = 0;
  size_t pages_ = 0;
  Allowance allowance_;
  int64_t cores_;
  bool is_in_cpuset_;
  Time sampled_at_{};
  Duration idle_{};
};

}  // namespace pagelend::ahead
