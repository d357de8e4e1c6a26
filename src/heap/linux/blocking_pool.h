#pragma once

#include <list>
#include <map>
#include <optional>

#include "core/base/lifetime.h"
#include "heap/limits/descriptors.h"
#include "os/event_loop.h"
#include "os/workers.h"

namespace pagelend::pager {

/// Makes the system calls on users' files that the loop must not. Even `fstat` and `close` wait for
/// ever if the file's server hangs. Each user has threads of their own, and holds up nobody else.
/// Only a few of them wait for one file system, and others stand in for those that hang.
/// The loop's thread calls all members. Destruction waits for the calls that have started.
class BlockingPool {
 public:
  /// Each call counts as this many of its user's descriptors, which bounds their number.
  static constexpr size_t kDescriptorsEach = 4;

  /// The file system that a call may wait for, if that is known: its device, or a descriptor that
  /// stays open until the call starts.
  struct Place {
    static Place of(const Fd& file) { return {file.get(), 0}; }
    static Place on(dev_t device) { return {-1, device}; }
    static Place unknown() { return on(0); }

    int file;
    dev_t device;
  };

  BlockingPool(EventLoop& loop, DescriptorBudget& descriptors)
      : loop_(loop), descriptors_(descriptors) {}

  bool has_room(uid_t user) const { return descriptors_.has_room(user, kDescriptorsEach); }

  /// Runs `work` on another thread, and then `done` on the loop's.
  void run(uid_t user, std::function<void()> work, std::function<void()> done = {},
           Place place = Place::unknown(), size_t descriptors = kDescriptorsEach);

  /// The same for work that gives a result, which is handed to `use`.
  template <class Work, class Use>
  void fetch(uid_t user, Work work, Use use, Place place = Place::unknown()) {
    const auto result = std::make_shared<decltype(work())>();
    run(
        user, [result, work = std::move(work)] { *result = work(); },
        [result, use = std::move(use)]() mutable { use(*result); }, place);
  }

  /// The object is destroyed in the blocking pool. Drop its pointers on the loop's thread.
  template <class T>
  std::shared_ptr<T> keep(uid_t user, T object) {
    const auto kept = std::make_shared<std::optional<T>>(std::move(object));
    const auto in_pool = [this, user, kept](T* /*object*/) {
      // A job's files are all closed at once, and must not then count for more than they did.
      size_t descriptors = kDescriptorsEach;
      if constexpr (requires(T& file) { file.descriptors(); }) descriptors = (*kept)->descriptors();
      Place place = Place::unknown();
      if constexpr (std::is_same_v<T, Fd>) place = Place::of(**kept);
      if constexpr (requires(T& file) { file.any(); }) place = Place::of((*kept)->any());
      run(user, [kept] { kept->reset(); }, {}, place, descriptors);
    };
    return {&**kept, lifetime_.guard(in_pool)};
  }
  void close(uid_t user, Fd file) {
    if (file) keep(user, std::move(file));
  }

 private:
  /// A user has so many unless some hang, and never more on one file system.
  static constexpr size_t kThreads = 16;
  static constexpr size_t kMostThreadsOfUser = 1024;

  struct Unfinished {
    DescriptorBudget::Ticket ticket;
    std::function<void()> done;
  };
  struct Lane {
    struct Queue {
      std::deque<std::function<void()>> calls;
      size_t threads = 0;
    };

    explicit Lane(Timers& timers) : workers(timers, kThreads, kUsersFilesThread) {
      workers.replace_hung(kMostThreadsOfUser);
    }
    /// For a worker. It leaves the call to the others on that device, if they are enough.
    void call_in_turn(dev_t device, std::function<void()> call);

    std::list<Unfinished> unfinished;
    std::mutex mutex;
    std::map<dev_t, Queue> queues;
    Workers workers;
  };

  EventLoop& loop_;
  DescriptorBudget& descriptors_;
  std::map<uid_t, Lane> lanes_;
  Lifetime lifetime_;
};

}  // namespace pagelend::pager
