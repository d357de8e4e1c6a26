#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <optional>

#include "core/base/tally.h"

namespace pagelend {

/// The most that some sets may keep on lenders together: those of one job, of all that belong to
/// one of Slurm's, or of all of a user's. Their other pages stay on the node's own disk.
struct Allowance {
  static constexpr size_t kUnlimited = SIZE_MAX;

  /// One set's part of it.
  class Use {
   public:
    /// `allowance` is null for a set that has no limit.
    explicit Use(Allowance* allowance) : allowance_(allowance) {}
    Use(const Use&) = delete;
    Use& operator=(const Use&) = delete;
    ~Use() { count(0); }

    /// The set has this many pages on lenders or on their way. A rise must be told at once. A fall
    /// may be told late, which only keeps others from its room.
    void count(size_t pages) {
      for (Allowance* each = allowance_; each != nullptr; each = each->outer.get()) {
        each->used += pages - pages_;
        each->peak = std::max(each->peak, each->used);
      }
      pages_ = pages;
    }
    /// How many more it may have, if it now has `pages`.
    size_t room(size_t pages) const {
      size_t room = kUnlimited;
      for (const Allowance* each = allowance_; each != nullptr; each = each->outer.get())
        room = std::min(room, each->limit - std::min(each->limit, each->used + pages - pages_));
      return room;
    }
    std::optional<uint32_t> user() const {
      return allowance_ != nullptr ? std::optional(allowance_->user) : std::nullopt;
    }
    /// Copies of resident pages should then go, before an evicted page finds no place.
    bool is_tight() const {
      for (const Allowance* each = allowance_; each != nullptr; each = each->outer.get()) {
        if (each->is_tight()) return true;
      }
      return false;
    }

   private:
    Allowance* allowance_;
    size_t pages_ = 0;
  };

  size_t lowest_limit() const { return outer ? std::min(limit, outer->lowest_limit()) : limit; }

  bool is_tight() const { return used >= limit - limit / 8; }

  uint32_t user = 0;
  /// It is the site's `max_borrow`, which no option raises.
  bool is_sites = false;
  /// All are in pages.
  size_t limit = kUnlimited;
  size_t used = 0;
  size_t peak = 0;
  /// In that of a Slurm job: the pages that its steps have touched, wherever those are.
  Tally touched;
  /// It counts the same pages, and others'. Set it before any is counted.
  std::shared_ptr<Allowance> outer;
};

}  // namespace pagelend
