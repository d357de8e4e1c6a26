#pragma once

#include "core/kept/record.h"
#include "heap/linux/installer.h"
#include "os/event_loop.h"

namespace pagelend::pager {

/// A real process's memory: its userfaultfd, and the node's workers that copy pages into it.
class UserfaultMemory final : public ProcessMemory {
 public:
  UserfaultMemory(Userfault& userfault, Installer& installer, EventLoop& loop)
      : userfault_(userfault), installer_(installer), loop_(loop) {}

  /// It counts once it has been given an owner.
  kept::Record<kept::Messages>& record() { return record_; }
  /// The events that an earlier daemon had read, and had not made records of. `last` is the newest
  /// record that it has made.
  static std::vector<KernelMessage> unheard(const kept::Messages& earlier, const kept::Event* last);

  std::span<const KernelMessage> read(Client& client) override;
  void hearing(const KernelMessage* event) override;
  bool has_event() override { return userfault_.has_event(); }
  bool is_stalled() const override { return userfault_.lock().is_stalled(); }

  void install(Client& client, const Install& install, Bytes page) override {
    installer_.install(client, userfault_, install, page);
  }
  void withdraw(Client& client) override { installer_.withdraw(client); }
  Filled fill(Range range, Bytes bytes) override {
    return userfault_.fill(range, bytes.data(), true);
  }
  Filled zero(Range range) override { return userfault_.fill_with_zeros(range); }
  std::optional<bool> watch_image(Range range) override {
    return userfault_.watch(range, UFFDIO_REGISTER_MODE_MINOR);
  }
  Filled map_image(Range range) override { return userfault_.map_image(range); }
  Status unprotect(Range range) override { return userfault_.make_writable(range); }
  void wake(Range range) override { installer_.wake(userfault_, range); }
  void expect_wait(pid_t process, const Fault& fault) {
    installer_.expect_wait(userfault_, process, fault);
  }
  void wake_all() override { userfault_.wake_all(); }

  std::optional<bool> watch(Range range) override { return userfault_.watch(range); }
  Status status_at(Range range) override { return userfault_.status_at(range); }
  std::optional<bool> watches_as_one(Range range) override {
    return userfault_.watches_as_one(range);
  }

  Time clock() const override { return Time::clock::now(); }
  Time polled_until() const override { return loop_.polling().until(); }

 private:
  Userfault& userfault_;
  Installer& installer_;
  EventLoop& loop_;
  kept::Record<kept::Messages> record_{kept::kNobody, {}};
  std::vector<KernelMessage> messages_;
};

}  // namespace pagelend::pager
