#pragma once

#include <sys/types.h>

#include <cstdint>
#include <vector>

namespace pagelend::pager {

/// A fault on a page that is stored elsewhere, or has only just come.
struct Miss {
  /// In the process's own pid namespace.
  pid_t thread = 0;
  uintptr_t address = 0;
  /// Where its page starts, and the first address of that page which is mapped.
  uintptr_t origin = 0;
  uintptr_t start = 0;
  bool write = false;
  /// Something had asked for the page already.
  bool under_way = false;
};

/// Guesses from a process's misses what it will need next, and has that fetched.
class Predictor {
 public:
  virtual ~Predictor() = default;
  /// True if the fault is to stay unanswered. The predictor then wakes the thread soon.
  virtual bool holds(const Miss& /*miss*/) { return false; }
  /// Whether it needs this thread's next miss before the page is asked for.
  virtual bool must_hear_first(pid_t /*thread*/) const { return false; }
  /// A predictor that takes time to answer starts here, before the missing page is asked for.
  virtual void before_fetch(const Miss& /*miss*/) {}
  /// One that answers at once does so here, so that its pages queue behind the missing one.
  virtual void after_fetch(const Miss& /*miss*/) {}
  /// While it foresees nearly all misses, costlier predictors would only get in its way.
  virtual bool explains_misses() const { return false; }
};

/// One process's predictors, the cheapest first. Those after one that explains the misses hear
/// nothing: a scout would get ahead of a stream, and fetch singly what that fetches in runs.
class Predictors {
 public:
  void add(Predictor& predictor) { all_.push_back(&predictor); }
  void remove(Predictor& predictor) { std::erase(all_, &predictor); }

  bool hold(const Miss& miss) {
    for (Predictor* predictor : all_) {
      if (predictor->holds(miss)) return true;
      if (predictor->explains_misses()) break;
    }
    return false;
  }

  bool must_hear_first(pid_t thread) const {
    for (const Predictor* predictor : all_) {
      if (predictor->must_hear_first(thread)) return true;
      if (predictor->explains_misses()) break;
    }
    return false;
  }

  /// `fetch` asks for the missing page itself.
  template <class Fetch>
  void missed(const Miss& miss, Fetch fetch) {
    size_t told = 0;
    for (bool explained = false; !explained && told < all_.size(); ++told) {
      explained = all_[told]->explains_misses();
      all_[told]->before_fetch(miss);
    }
    fetch();
    for (size_t i = 0; i < told; ++i) all_[i]->after_fetch(miss);
  }

 private:
  std::vector<Predictor*> all_;
};

}  // namespace pagelend::pager
