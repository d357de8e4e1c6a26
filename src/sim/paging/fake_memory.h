#pragma once

#include "sim/paging/fake_process.h"
#include "sim/world/host.h"

namespace pagelend::sim {

/// The daemon's side of a FakeProcess's userfaultfd. The process's threads may run before and
/// after each call.
class FakeMemory final : public pager::ProcessMemory {
 public:
  /// `queued` is the share of installs that wait for a worker.
  FakeMemory(Host& host, Verdict& verdict, FakeProcess& process, Pace pace, double queued)
      : host_(host), verdict_(verdict), process_(process), pace_(pace), queued_(queued) {}

  std::span<const pager::KernelMessage> read(Client& client) override;
  void install(Client& client, const Install& install, Bytes page) override;
  void withdraw(Client& client) override;
  Filled fill(Range range, Bytes bytes) override;
  Filled zero(Range range) override;
  std::optional<bool> watch_image(Range /*range*/) override { return false; }
  Filled map_image(Range /*range*/) override { return {.status = Status::failed}; }
  Status unprotect(Range range) override;
  void wake(Range range) override { process_.wake(range); }
  void wake_all() override { process_.wake(job::kEverywhere); }
  bool is_stalled() const override { return is_stalled_; }
  std::optional<bool> watch(Range range) override;
  bool has_event() override { return begin_call() == Status::busy; }
  Status status_at(Range range) override;
  std::optional<bool> watches_as_one(Range range) override;
  Time clock() const override { return host_.context().now(); }

 private:
  struct Queued {
    uint64_t number;
    Install install;
    std::vector<std::byte> page;
    std::optional<Filled> filled;
  };

  Status begin_call();
  /// Now and then the call meets the mapping lock.
  template <class Call>
  Filled attempt(const Call& call);
  Status lift_protection(Range range);
  /// Null stands for zeros.
  Filled copy(Range range, const std::byte* bytes, bool writable, bool wakes);
  Filled carry_out(const Install& install, Bytes page);
  void work_on(Client& client, uint64_t number);
  void report(Client& client);

  Host& host_;
  Verdict& verdict_;
  FakeProcess& process_;
  Pace pace_;
  double queued_;
  std::list<Queued> queue_;
  std::vector<pager::KernelMessage> messages_;
  uint64_t installs_ = 0;
  bool is_stalled_ = false;
  Lifetime lifetime_;
};

}  // namespace pagelend::sim
