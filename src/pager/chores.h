#pragma once

#include <list>
#include <optional>

#include "core/base/timers.h"

namespace pagelend::pager {

class Chore;

/// Work that grows with the size of a job, or with its number of processes. It is done in short
/// steps, by turns, and the loop serves everybody else in between.
class Chores {
 public:
  explicit Chores(Timers& timers) : timers_(timers), work_(timers, [this] { work(); }) {}

 private:
  friend class Chore;
  void work();
  void work_in_next_turn() { work_.no_later_than(timers_.now() + 1ns); }

  Timers& timers_;
  std::list<Chore*> asked_;
  Timer work_;
};

/// Like a timer whose deadline is its turn. Destroying it cancels it.
class Chore {
 public:
  /// `step` asks again if there is more to do.
  Chore(Chores& chores, std::function<void()> step) : chores_(chores), step_(std::move(step)) {}
  Chore(const Chore&) = delete;
  Chore& operator=(const Chore&) = delete;
  ~Chore() { cancel(); }

  void ask();

 private:
  friend class Chores;
  void cancel();

  Chores& chores_;
  std::function<void()> step_;
  std::optional<std::list<Chore*>::iterator> place_;
};

}  // namespace pagelend::pager
