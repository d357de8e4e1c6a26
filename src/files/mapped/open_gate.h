#pragma once

#include <map>

#include "files/mapped/offered_file.h"
#include "os/event_loop.h"

namespace pagelend::pager {

/// Has every open of a marked file pass the process of `run_open_gate`. Only that process keeps the
/// fanotify group, so the kernel lets all opens go if it dies. A user gets few groups, so it
/// is made at the first mark. Without CAP_SYS_ADMIN this does nothing.
class OpenGate {
 public:
  explicit OpenGate(EventLoop& loop);
  OpenGate(const OpenGate&) = delete;
  OpenGate& operator=(const OpenGate&) = delete;
  ~OpenGate();

  /// Waits until the process is ready. It stays until `presence`, a pipe, has no writer.
  void start(int presence);

  /// The file lasts until it is removed.
  void add(const OfferedFile& file);
  void remove(const OfferedFile& file);
  /// Empty unless the kernel has refused the group, which is then tried again.
  const std::string& failure() const { return failure_; }

 private:
  void launch();
  void look();
  void make_group();
  Fd borrow(int descriptor) const;

  EventLoop& loop_;
  int presence_ = -1;
  pid_t pid_ = 0;
  Fd process_;
  std::optional<Watch> gone_;
  Fd link_;
  /// It may still be on its way.
  bool has_group_ = false;
  std::string failure_;
  bool has_warned_ = false;
  /// Runs while a process is to be started, is not ready yet, or lacks a group that it needs.
  Timer look_;
  std::multimap<std::pair<dev_t, ino_t>, const OfferedFile*> files_;
};

}  // namespace pagelend::pager
