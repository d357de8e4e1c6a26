#pragma once

#include "heap/images/image_files.h"
#include "heap/linux/userfault.h"
#include "os/event_loop.h"

namespace pagelend::pager {

class LocalWakers;

/// Has workers copy pages into a node's processes and wake their threads.
///
/// The kernel refuses an install while an event is unread, and no longer. So no install may be
/// under way when a userfaultfd is read, and those that wait must be withdrawn if that gave an
/// event. Workers pass a turnstile for this, which the loop closes to read.
class Installer final : WorkerPool::Queue {
 public:
  using Client = ProcessMemory::Client;
  using Install = ProcessMemory::Install;

  /// No more installs than this are ever unreported.
  static constexpr size_t kMostWaiting = 256;

  explicit Installer(EventLoop& loop);
  Installer(const Installer&) = delete;
  Installer& operator=(const Installer&) = delete;
  ~Installer() override;

  /// The client hears of the result once, perhaps before this returns. `userfault` lasts till then.
  void install(Client& client, Userfault& userfault, const Install& install, Bytes page);
  /// Calls `read`, which says whether it has read an event, unless that would hold the workers up
  /// for long or often.
  /// Every page that was installed before the messages were read has been reported, and after an
  /// event no install of the client's is left.
  void read(Client& client, const std::function<bool()>& read);
  /// Ends the client's installs, one way or the other, before it returns.
  void withdraw(Client& client);

  /// A thread of the process has begun to wait.
  void expect_wait(const Userfault& userfault, pid_t process, const Fault& fault);
  /// As Userfault::wake, now or soon.
  void wake(const Userfault& userfault, Range range);

 private:
  struct Task {
    Client* client = nullptr;
    Userfault* userfault = nullptr;
    Install install;
    PageBuffers::Buffer buffer;
    Bytes page;
    Userfault::Filled filled;
  };
  /// The turnstile's other bits count the threads that are past it.
  static constexpr uint32_t kClosed = 1U << 31U;

  static void copy_all(std::span<Task* const> tasks);

  bool has_work() const override { return ring_.has_waiting(); }
  bool is_staffed() const override;
  bool run_one() override;
  bool collect() override;
  bool pass_turnstile();
  /// False if a worker is still past the turnstile by then, which stays closed all the same.
  bool close_turnstile(Time give_up);
  void open_turnstile() { turnstile_.fetch_and(~kClosed, std::memory_order_release); }
  /// Reports the results of one client, or with null of all.
  void report(const Client* client);
  void refuse_waiting(const Client& client);

  WorkerPool& workers_;
  PageBuffers& buffers_;
  std::unique_ptr<LocalWakers> local_wakers_;
  Time next_read_{};
  uintptr_t last_end_ = 0;
  WorkRing<Task, kMostWaiting> ring_;
  alignas(64) std::atomic<uint32_t> turnstile_ = 0;
  /// The last two installs were neighbours.
  std::atomic<bool> is_stream_ = false;
  /// Threads that are waking others.
  std::atomic<uint32_t> waking_ = 0;
};

}  // namespace pagelend::pager
