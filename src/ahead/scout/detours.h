#pragma once

#include <cstdint>
#include <unordered_map>
#include <vector>

namespace pagelend::ahead {

/// Steers runs past a program's checks of data that is missing. A way out of a conditional branch
/// that is only ever taken just after reading zeros, and on which a run has died, is avoided.
class Detours {
 public:
  enum class Choice : uint8_t {
    link,  ///< Real data goes this way, so there is no need to ask again.
    take,
    avoid,
  };

  void start_run();
  void read_zeros();
  void burned(int64_t fuel) { distance_ += fuel; }

  /// `way` is any number that names it. `other_is_known` says that some run has gone the other way.
  Choice choose(uint64_t way, bool other_is_known);

  void run_died();
  void forget() { avoided_.clear(); }

 private:
  struct Suspect {
    uint64_t way;
    bool other_is_known;
  };

  /// Fuel burned since the last zeros.
  int64_t distance_ = 0;
  /// The ways taken since then, in order.
  std::vector<Suspect> suspects_;
  /// For each, how often real data has seemed to go that way since the last death.
  std::unordered_map<uint64_t, int> avoided_;
  std::unordered_map<uint64_t, int> successes_;
};

}  // namespace pagelend::ahead
