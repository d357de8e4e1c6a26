#pragma once

#include <list>
#include <map>
#include <optional>

#include "core/base/lifetime.h"
#include "heap/limits/descriptors.h"
#include "os/event_loop.h"
#include "store/workers.h"

namespace pagelend::pager {

/// Makes the system calls on users' files that the loop must not. Even `fstat` and `close` wait for
/// ever if the file's server hangs. Each user has threads of their own, and holds up nobody else.
/// The loop's thread calls all members. Destruction waits for the calls that have started.
class BlockingPool {
 public:
  /// Each call counts as this many of its user's descriptors, which bounds their number.
  static constexpr size_t kDescriptorsEach = 4;

  BlockingPool(EventLoop& loop, DescriptorBudget& descriptors)
      : loop_(loop), descriptors_(descriptors) {}

  bool has_room(uid_t user) const { return descriptors_.has_room(user, kDescriptorsEach); }

  /// Runs `work` on another thread, and then `done` on the loop's.
  void run(uid_t user, std::function<void()> work, std::function<void()> done = {},
           size_t descriptors = kDescriptorsEach);

  /// The same for work that gives a result, which is handed to `use`.
  template <class Work, class Use>
  void fetch(uid_t user, Work work, Use use) {
    const auto result = std::make_shared<decltype(work())>();
    run(
        user, [result, work = std::move(work)] { *result = work(); },
        [result, use = std::move(use)]() mutable { use(*result); });
  }

  /// The object is destroyed in the blocking pool. Drop its pointers on the loop's thread.
  template <class T>
  std::shared_ptr<T> keep(uid_t user, T object) {
    const auto kept = std::make_shared<std::optional<T>>(std::move(object));
    const auto in_pool = [this, user, kept](T* /*object*/) {
      // A job's files are all closed at once, and must not then count for more than they did.
      size_t descriptors = kDescriptorsEach;
      if constexpr (requires(T& file) { file.descriptors(); }) descriptors = (*kept)->descriptors();
      run(user, [kept] { kept->reset(); }, {}, descriptors);
    };
    return {&**kept, lifetime_.guard(in_pool)};
  }
  void close(uid_t user, Fd file) {
    if (file) keep(user, std::move(file));
  }

 private:
  static constexpr size_t kThreadsOfUser = 16;

  struct Unfinished {
    DescriptorBudget::Ticket ticket;
    std::function<void()> done;
  };
  struct Lane {
    explicit Lane(Timers& timers) : workers(timers, kThreadsOfUser, kUsersFilesThread) {}

    std::list<Unfinished> unfinished;
    Workers workers;
  };

  EventLoop& loop_;
  DescriptorBudget& descriptors_;
  std::map<uid_t, Lane> lanes_;
  Lifetime lifetime_;
};

}  // namespace pagelend::pager
