#pragma once

#include "heap/linux/inboxes.h"
#include "sim/paging/fake_process.h"
#include "sim/world/host.h"

namespace pagelend::sim {

/// The daemon's side of a FakeProcess's userfaultfds. Their calls, gates and inboxes are the real
/// ones. This stands in for the Installer, and for the thread that waits for the mapping lock.
class FakeMemory final : public pager::ProcessMemory {
 public:
  /// `queued` is the share of installs that wait for their batch. `fail` ends the job.
  FakeMemory(Host& host, Verdict& verdict, FakeProcess& process, Pace pace, double queued,
             std::function<void(const char*)> fail = nullptr);

  /// Whether the loop's poll would wake it.
  bool is_readable() const;
  /// Whether an event has left the kernel, and has not been heard.
  bool hides_event() const;
  pager::Inboxes& inboxes() { return inboxes_; }
  /// The agent's, while there is one.
  std::shared_ptr<job::Control> control;

  std::span<const pager::KernelMessage> read(Client& client) override;
  void hearing(const pager::KernelMessage* event) override { inboxes_.hearing(event); }
  bool is_mid_fork() const override { return inboxes_.is_mid_fork(); }
  void install(Client& client, const Install& install, Bytes page) override;
  void withdraw(Client& client) override;
  Filled fill(Range range, Bytes bytes) override;
  Filled zero(Range range) override;
  std::optional<bool> watch_image(Range /*range*/) override { return false; }
  Filled map_image(Range /*range*/) override { return {.status = Status::failed}; }
  Status unprotect(Range range) override;
  void wake(Range range) override { calls().wake(range); }
  void wake_all() override { calls().wake_all(); }
  bool is_stalled() const override { return is_stalled_; }
  std::optional<bool> watch(Range range) override;
  bool has_event() override { return calls().has_event(); }
  Status status_at(Range range) override;
  std::optional<bool> watches_as_one(Range range) override;
  job::Stripes stripes() const override { return process_.stripes; }
  std::vector<std::shared_ptr<pager::Lane>> lanes() override;
  bool lend_lanes() override { return !is_stalled_ && inboxes_.lend(control); }
  void take_lanes_back() override { inboxes_.take_back(); }
  bool are_lanes_lent() const override { return inboxes_.are_lent(); }
  Time clock() const override { return host_.context().now(); }

 private:
  struct Queued {
    uint64_t number;
    Install install;
    std::vector<std::byte> page;
    std::optional<Filled> filled;
  };

  const pager::BlockingUserfault& calls() const { return userfault_.blocking(); }
  /// Now and then the call meets the mapping lock.
  template <class Call>
  Filled attempt(const Call& call);
  Filled carry_out(const Install& install, Bytes page);
  void work_on(Client& client, uint64_t number);
  void report(Client& client);

  Host& host_;
  Verdict& verdict_;
  FakeProcess& process_;
  Pace pace_;
  double queued_;
  std::list<Queued> queue_;
  FakePoll poll_{process_};
  pager::Userfault userfault_{Fd(process_.userfaults.front().number())};
  pager::Inboxes inboxes_;
  uint64_t installs_ = 0;
  bool is_stalled_ = false;
  Lifetime lifetime_;
};

}  // namespace pagelend::sim
