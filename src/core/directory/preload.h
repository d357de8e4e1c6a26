#pragma once

#include "core/directory/claims.h"

namespace pagelend {

/// Brings all of a set into the cluster's memory, as a job would that missed every run. It fetches
/// nothing that is there already. At the end it counts what is, since loads may displace each
/// other.
class Preload {
 public:
  Preload(Timers& timers, const Homes& homes, Hints& hints, Claims& claims, const Layout& layout,
          Duration epoch);

  /// For a new one: it loads nothing.
  void only_count();

  /// It stops short if lenders have no room, or the file cannot be read.
  bool is_over() const { return is_over_; }
  /// The pages that have been found in memory.
  PageIndex pages() const { return pages_; }

 private:
  void step();
  void end_pass();
  bool is_known(Run run) const { return hints_.answered(run) > pass_began_; }
  bool is_held(Run run);

  Timers& timers_;
  const Homes& homes_;
  Hints& hints_;
  Claims& claims_;
  Layout layout_;
  std::vector<Peer> members_;
  Duration patience_;
  /// Even passes load, and odd ones count.
  int pass_ = 0;
  Time pass_began_;
  Run next_ = 0;
  Time advanced_;
  PageIndex found_ = 0;
  PageIndex pages_ = 0;
  bool has_stalled_ = false;
  bool is_over_ = false;
  Timer step_;
};

}  // namespace pagelend
