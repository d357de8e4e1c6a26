#pragma once

#include "heap/linux/inboxes.h"
#include "heap/linux/installer.h"
#include "os/event_loop.h"
#include "os/process_handle.h"

namespace pagelend::pager {

/// A real process's memory: its userfaultfds.
class UserfaultMemory final : public ProcessMemory {
 public:
  /// `fail` ends the job.
  UserfaultMemory(
      Userfault& userfault, EventLoop& loop,
      std::function<void(const char*)> fail = [](const char* /*reason*/) {})
      : userfault_(userfault),
        installer_(loop.timers(), userfault),
        inboxes_(loop.timers(), userfault, std::move(fail)) {}

  UserfaultMemory(const UserfaultMemory&) = delete;
  UserfaultMemory& operator=(const UserfaultMemory&) = delete;
  ~UserfaultMemory() override { take_lanes_back(); }

  Inboxes& inboxes() { return inboxes_; }
  /// No lane is lent while the process has no agent.
  void attach(const ProcessHandle& process, std::shared_ptr<job::Control> control);
  void detach();

  std::span<const KernelMessage> read(Client& /*client*/) override {
    installer_.finish();
    inboxes_.clear();
    inboxes_.gather();
    return inboxes_.messages();
  }
  void hearing(const KernelMessage* event) override { inboxes_.hearing(event); }
  bool is_mid_fork() const override { return inboxes_.is_mid_fork(); }
  bool has_event() override { return userfault_.has_event(); }
  bool is_stalled() const override { return userfault_.lock().is_stalled(); }

  void install(Client& client, const Install& install, Bytes page) override {
    installer_.install(client, install, page);
  }
  void withdraw(Client& /*client*/) override { installer_.withdraw(); }
  Filled fill(Range range, Bytes bytes) override {
    return userfault_.fill(range, bytes.data(), true);
  }
  Filled zero(Range range) override { return userfault_.fill_with_zeros(range); }
  std::optional<bool> watch_image(Range range) override {
    return userfault_.watch(range, UFFDIO_REGISTER_MODE_MINOR);
  }
  Filled map_image(Range range) override { return userfault_.map_image(range); }
  Status unprotect(Range range) override { return userfault_.make_writable(range); }
  void wake(Range range) override { userfault_.wake(range); }
  void wake_all() override { userfault_.wake_all(); }

  std::optional<bool> watch(Range range) override { return userfault_.watch(range); }
  Status status_at(Range range) override { return userfault_.status_at(range); }
  Range readable_around(uintptr_t address) override;
  std::optional<bool> watches_as_one(Range range) override {
    return userfault_.watches_as_one(range);
  }

  job::Stripes stripes() const override { return userfault_.blocking().stripes(); }
  std::vector<std::shared_ptr<Lane>> lanes() override { return inboxes_.lanes(); }
  bool lend_lanes() override { return !is_stalled() && inboxes_.lend(control_); }
  void take_lanes_back() override { inboxes_.take_back(); }
  bool are_lanes_lent() const override { return inboxes_.are_lent(); }

  Time clock() const override { return Time::clock::now(); }

 private:
  Userfault& userfault_;
  Installer installer_;
  Inboxes inboxes_;
  std::shared_ptr<job::Control> control_;
  ProcessHandle process_;
  /// The process's "maps", from its first use. It is null once that has given no answer.
  std::shared_ptr<Fd> maps_;
};

}  // namespace pagelend::pager
