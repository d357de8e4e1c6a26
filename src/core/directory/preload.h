#pragma once

#include "core/directory/claims.h"

namespace pagelend {

/// Brings all of a set into the cluster's memory, as a job would that missed every run. It fetches
/// nothing that is there already. At the end it counts what is, since loads may displace each
/// other, and lenders may die.
class Preload {
 public:
  Preload(Borrowing& borrowing, const Homes& homes, Hints& hints, Claims& claims,
          const Layout& layout, Duration epoch);

  /// For a new one: it loads nothing.
  void only_count();

  /// It stops short if lenders have no room, or the file cannot be read.
  bool is_over() const { return is_over_; }
  /// The pages that have been found in memory.
  PageIndex pages() const { return pages_; }
  /// Why it has stopped short. If not, nodes or links kept failing.
  bool lacks_room() const { return lacks_room_; }
  static bool finds_room(Placement& placement) {
    return !placement.scarce() && placement.would_place(kAgeBuckets - 1);
  }

 private:
  void step();
  void ask_for_room();
  void end_pass();
  void begin_pass();
  bool is_known(Run run) const { return hints_.answered(run) > pass_began_; }
  bool loads() const { return pass_ % 2 == 0; }
  bool is_held(Run run);
  /// Asks the run's providers for a sign of life, and says whether any is still a member.
  bool awaits_provider(Run run);
  /// False if it believes them all already.
  bool believe_the_silent();

  Borrowing& borrowing_;
  Timers& timers_;
  const Homes& homes_;
  Links& links_;
  Hints& hints_;
  Claims& claims_;
  Layout layout_;
  std::vector<Peer> members_;
  Duration epoch_;
  Duration patience_;
  /// Even passes load, and odd ones count.
  int pass_ = 0;
  Time pass_began_;
  Run next_ = 0;
  Time advanced_;
  Time asked_for_room_ = Time::min();
  PageIndex found_ = 0;
  PageIndex pages_ = 0;
  /// Those that this pass has asked.
  std::set<Peer> asked_;
  /// Silent members that it has waited for in vain. They count while their homes name them.
  std::set<Peer> believed_;
  size_t next_asked_for_room_ = 0;
  /// The counts that have found memory short, and whether the last did.
  int shortages_ = 0;
  bool lacks_room_ = false;
  int stalls_ = 0;
  bool has_lacked_ = false;
  bool has_stalled_ = false;
  bool is_over_ = false;
  Timer step_;
};

}  // namespace pagelend
