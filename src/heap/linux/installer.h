#pragma once

#include <deque>

#include "core/base/timers.h"
#include "heap/linux/userfault.h"

namespace pagelend::pager {

/// Copies the loop's pages into one process, as ProcessMemory::install describes. Handing a call to
/// another thread (MappingLock) costs more than a copy does. So pages that nobody waits for are
/// gathered until the end of the turn, and share one hand-over.
class Installer {
 public:
  using Client = ProcessMemory::Client;
  using Install = ProcessMemory::Install;

  Installer(Timers& timers, Userfault& userfault)
      : userfault_(userfault), finish_(timers, [this] { finish(); }) {}

  /// All installs are of one client.
  void install(Client& client, const Install& install, Bytes page);
  /// Makes and reports all that wait. The kernel refuses an install only while an event is unread,
  /// so call it before each read.
  void finish();
  /// Ends them as `busy` instead.
  void withdraw();

 private:
  struct Batch;
  struct Task {
    Install install;
    Bytes page;
    Userfault::Filled filled{.status = Userfault::Status::busy};
  };
  struct Report {
    std::shared_ptr<const Batch> batch;
    const Task& task;
    Userfault::Filled filled;
  };

  void hand_over(const std::shared_ptr<Batch>& batch);
  void report();

  Userfault& userfault_;
  Client* client_ = nullptr;
  std::shared_ptr<Batch> gathered_;
  /// A client that hears of one may call again, and then hears of the others first.
  std::deque<Report> reports_;
  Timer finish_;
};

}  // namespace pagelend::pager
