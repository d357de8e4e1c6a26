#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <utility>
#include <vector>

namespace pagelend::ahead {

/// Tells how far a thread has come through the items that its scout has split off. Only its stalls
/// show that: one at an address that a phantom has used suggests that it works on that item.
/// But items share addresses, so one such sign is believed only where it was expected.
class ItemTrail {
 public:
  /// By how many missing pages the scout may lead, once the thread has been seen to follow.
  void set_depth(uint32_t pages) { depth_ = pages; }
  /// Numbers the next item, from 1.
  uint32_t next_item();
  /// The item's phantom is the first to use this address. False if the page is to be held back
  /// and the phantom ended, so that the thread stalls there.
  bool used(uint32_t item, uint64_t address, bool is_missing);
  void stalled(uint64_t address);

  /// The lines of a thread that has fallen behind the others leave the cache before it comes, which
  /// makes it slower still. If it lacks one that was named, this gives all that lie ahead of it.
  std::vector<uint64_t> lapsed_lines(uint64_t address);
  void used_line(uint32_t item, uint64_t address);

  /// The thread is at this item or beyond.
  uint32_t reached() const { return reached_; }
  /// A phantom would not be done with an earlier item before the thread is.
  uint32_t first_worth_running() const { return first_worth_running_; }
  bool may_lead_further() const;
  /// The thread keeps stalling where no phantom has been.
  bool is_lost() const;
  bool was_followed() const { return followed_ > 0; }

  /// How many of the missing pages that have been named the thread has passed.
  uint32_t followed() const { return followed_; }

 private:
  static constexpr uint32_t kMaxLead = 4096;
  /// An address, and an item or the number of a stall.
  struct Mark {
    uint32_t tag = 0;
    uint32_t number = 0;
  };

  /// An estimate of how many the thread has done since it was last on the trail.
  uint32_t items_gone() const;
  uint32_t depth() const;
  /// The thread seems to be at this item. True if it is now known to have come further.
  bool seems_at(uint32_t item);
  bool reach(uint32_t item);

  /// Like `pages_`, it takes no memory for a survey that finds nothing.
  std::vector<Mark> uses_ = std::vector<Mark>(1);
  std::array<Mark, 256> strays_{};
  /// The missing pages of each item that the thread has not reached.
  std::vector<uint32_t> pages_;
  uint32_t depth_ = 0;
  uint32_t items_ = 0;
  uint32_t reached_ = 0;
  uint32_t first_worth_running_ = 0;
  uint32_t named_ = 0;
  uint32_t passed_ = 0;
  uint32_t followed_ = 0;
  uint32_t stalls_ = 0;
  uint32_t stalls_of_survey_ = 0;
  /// The latest that was on the trail.
  uint32_t known_stall_ = 0;
  /// Pages that have been named since then, or since one was held back.
  uint32_t unmarked_ = 0;
  /// The pages that are held back, in order. `uses_` could forget them.
  std::deque<Mark> marked_;
  /// The lines of the items that it has not passed, and how many it has lacked since the last mark.
  std::deque<std::pair<uint32_t, uint64_t>> lines_;
  uint32_t lapses_ = 0;
  /// The latest different items at which it has seemed to be.
  std::array<uint32_t, 3> signs_{};
};

}  // namespace pagelend::ahead
