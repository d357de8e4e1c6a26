#pragma once

#include <deque>

#include "heap/linux/userfault.h"
#include "os/event_loop.h"

namespace pagelend::pager {

/// Wakes threads from the cores that they sleep on. From any other, the kernel interrupts that core
/// while it holds the userfaultfd's lock, which takes 10 µs in a virtual machine, and the core
/// needs 25 more to wake. So while a thread waits, a *sitter* keeps its core awake, at the lowest
/// priority. Sitters may lose their cores for good at any moment, so nothing depends on them.
/// All methods are for the loop's thread.
class LocalWakers {
 public:
  explicit LocalWakers(EventLoop& loop, Duration patience = 50us);
  LocalWakers(const LocalWakers&) = delete;
  LocalWakers& operator=(const LocalWakers&) = delete;
  ~LocalWakers();

  /// Whether many threads wait, for nearly every page, on cores that are otherwise idle.
  bool pay() const;
  /// Call it for each install. True if its waiters are best left to `wake`.
  bool take(const Userfault& userfault, const ProcessMemory::Install& install);

  /// A thread of the process has begun to wait.
  void expect(const Userfault& userfault, pid_t process, const Fault& fault);
  /// Whether a sitter is ready for a thread that waits for this page.
  bool is_ready(const Userfault& userfault, Range page);
  /// As Userfault::wake, now or soon.
  void wake(const Userfault& userfault, Range range);

 private:
  class Sitter;
  /// Threads that share a place only mislead each other.
  struct Thread {
    std::atomic<int> core = -1;
    std::atomic<bool> may_have_moved = true;
    Time next_look{};
  };
  struct Wait {
    int userfaultfd = -1;
    uintptr_t half = 0;
    Thread* thread = nullptr;
    /// When its sitter gives up.
    Time until{};
  };
  struct Handed {
    const Sitter* sitter;
    uint32_t number;
    Userfault userfault;
    Range range;
    Time due;
  };
  static constexpr size_t kPlaces = 2048;

  Wait& wait_at(int userfaultfd, uintptr_t half);
  Wait* find(const Userfault& userfault, Range page);
  Sitter* ready_sitter(const Wait* wait);
  void wake_from_afar(Userfault userfault, Range range);
  void follow_up();

  EventLoop& loop_;
  /// How long a sitter may take, or be silent.
  Duration patience_;
  double awaited_part_ = 0;
  /// Awaited installs since the last review, and how many of those ended a short wait with a
  /// sitter.
  size_t tried_ = 0;
  size_t helped_ = 0;
  Time rest_until_{};
  /// These are made when they are first needed. Workers share the first.
  std::shared_ptr<std::array<Thread, kPlaces>> threads_;
  std::vector<Wait> waits_;
  std::vector<std::unique_ptr<Sitter>> sitters_;
  std::deque<Handed> handed_;
  /// A look for a thread's core waits for a process that is in exec.
  MappingLock looks_{MappingLock::kLongPatience};
  Timer follow_up_;
};

}  // namespace pagelend::pager
