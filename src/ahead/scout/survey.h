#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

namespace pagelend::ahead {

/// A call that does one item of a program's work, such as aligning one read.
struct ItemCall {
  /// Where it returns to.
  uint64_t site = 0;
  /// The stack pointer as it starts.
  uint64_t frame = 0;
  /// What it returned last.
  uint64_t result = 0;
};

/// Finds the outermost calls that repeat and hold most of a thread's misses. It hears of the calls
/// that an exact run makes, but not of those within them, so it moves outwards as the run returns.
class Survey {
 public:
  /// Calls that were chosen before, and have not failed, are taken again on less evidence.
  /// So are those that return to the `known` sites.
  void start(std::span<const uint64_t> known);

  /// True if the survey is over. This call is then among the chosen, which share a loop.
  bool calls(uint64_t site, uint64_t frame);
  const std::vector<ItemCall>& chosen() const { return chosen_; }
  /// Gives the site of the open call.
  uint64_t returned(uint64_t result);
  void missed() { ++misses_; }

  /// If the open call is too long for an item, gives it up, so that the calls within it are heard.
  bool descends();
  /// Whether calls from this site are to be looked into at once.
  bool has_failed(uint64_t site) const;
  /// The misses lie in a loop that makes no call.
  bool is_hopeless() const;

  /// Says whether the thread has followed the run that split at the chosen call.
  void judge(bool was_followed);

 private:
  struct Count {
    ItemCall call;
    uint32_t times = 0;
    uint32_t misses = 0;
  };

  bool chooses(const Count& present);

  /// The calls of the outermost frame so far.
  std::vector<Count> counts_;
  /// The sites of the calls that have not returned. All but the last have been given up.
  std::vector<uint64_t> caught_;
  std::optional<size_t> open_;
  uint32_t misses_ = 0;
  /// How many there were when that frame was reached, and when the open call began.
  uint32_t misses_at_frame_ = 0;
  uint32_t misses_at_call_ = 0;

  std::vector<ItemCall> chosen_;
  uint32_t failures_ = 0;
  std::vector<uint64_t> failed_;
};

}  // namespace pagelend::ahead
