#pragma once

#include <linux/userfaultfd.h>
#include <sys/epoll.h>

#include <deque>
#include <span>

#include "abi/range.h"
#include "sim/paging/threads.h"

namespace pagelend::sim {

class FakeProcess;

/// A descriptor of the fake kernel. No real one has its number, and system_calls.cc brings it the
/// calls that the daemon's own code makes on that.
class FakeFile {
 public:
  FakeFile();
  FakeFile(const FakeFile&) = delete;
  FakeFile& operator=(const FakeFile&) = delete;
  virtual ~FakeFile();

  /// Null for a real descriptor.
  static FakeFile* find(int number);
  int number() const { return number_; }
  virtual bool is_readable() const = 0;

 private:
  int number_;
};

/// One userfaultfd of a FakeProcess. It knows only its own events and its own waiting threads.
class FakeUserfault final : public FakeFile {
 public:
  /// `place` is as in OsPage::watcher.
  FakeUserfault(FakeProcess& process, uint8_t place) : process_(process), place_(place) {}

  /// A fault's thread waits until it is woken, and an event's until that has been read.
  auto wait(const uffd_msg& message) {
    return Threads::Block([this, &message](std::coroutine_handle<> thread) {
      (message.event == UFFD_EVENT_PAGEFAULT ? faults_ : events_).push_back({message, thread});
      queue_changed();
    });
  }
  /// A signal makes one waiting thread withdraw its fault.
  void interrupt(Random& random);
  /// Whether a thread has long been left waiting for a page that it could use. So much time counts
  /// since the last call.
  bool has_forgotten(Duration passed);
  /// The process has been killed.
  void clear();

  bool is_readable() const override;
  /// These two are the system calls. Faults are read before events, and an error is positive.
  size_t read(std::span<uffd_msg> room);
  int control(unsigned long command, void* request);

  /// The threads between changing the mappings and going on after their event here has been read.
  int changing = 0;
  /// For a shard that polls it. The loop hears by FakeProcess::readable.
  std::function<void()> readable = [] {};

 private:
  struct Waiter {
    uffd_msg message;
    std::coroutine_handle<> thread;
    bool is_read = false;
    Duration needless{};
  };

  void queue_changed() const;
  int carry_out(unsigned long command, void* request);
  int refusal() const;
  int refusal_of_one_mapping(job::Range range) const;
  int copy(uffdio_copy& request);
  int unprotect(job::Range range);
  int set_watched(job::Range range, bool is_watched);
  void wake(job::Range range);

  FakeProcess& process_;
  uint8_t place_;
  std::deque<Waiter> faults_;
  std::deque<Waiter> events_;
};

/// The epoll descriptor by which the loop waits for a process with lanes, and the eventfd in it.
struct FakePoll final : FakeFile {
  explicit FakePoll(FakeProcess& process) : process(process) {}

  /// While this is set, it is what the thread gets for a new descriptor of either kind.
  static thread_local FakePoll* next;

  bool is_ready(int member) const {
    return member == number() ? rings > 0 : find(member)->is_readable();
  }
  bool is_readable() const override {
    return std::ranges::any_of(members, [this](const auto& each) { return is_ready(each.first); });
  }

  FakeProcess& process;
  std::map<int, epoll_event> members;
  uint64_t rings = 0;
};

}  // namespace pagelend::sim
