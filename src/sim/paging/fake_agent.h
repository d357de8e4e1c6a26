#pragma once

#include "sim/paging/fake_process.h"

namespace pagelend::sim {

/// Stands in for the library that is preloaded into a process: the thread that evicts, and the
/// locks and calls of its hooks. It keeps to the same protocol in a real job::Control.
class FakeAgent {
 public:
  /// What the agent's thread tells the daemon.
  enum class Says : uint8_t { attach, read_events, done };

  FakeAgent(FakeProcess& process, Verdict& verdict, std::function<void(Says)> say)
      : session(process.threads), process_(process), verdict_(verdict), say_(std::move(say)) {}

  const std::shared_ptr<job::Control>& control() { return control_; }
  bool is_accepted() const { return is_accepted_; }
  /// These two are the daemon's messages.
  void accepted();
  void evict(size_t first, size_t orders);

  /// A child first waits until the daemon serves its doorbell.
  Task attach(bool is_forked);
  /// Held for the whole of a hook, which `call` and `change_layout` are parts of.
  Mutex session;
  Task call(job::Call::Kind kind, Range range, pid_t thread);
  /// `change` is the system call, which empties `from` and `to`.
  Task change_layout(Range from, Range to, pid_t thread, Task change);
  Task before_fork(pid_t thread);
  Task after_fork(pid_t thread);

 private:
  struct Victim {
    enum class Fate : uint8_t { staged, gone, put_back, missing, stays, busy };

    job::Order* order;
    uintptr_t address;
    Fate fate = Fate::busy;
    std::shared_ptr<PageFrame> frame;
    bool was_staged = false;
  };

  Task serve();
  Task carry_out(std::span<job::Order> orders);
  /// Shards read no lane from the end of this until `let_lanes_go`.
  Task still_lanes();
  void let_lanes_go() { control_->lanes_turn -= job::Control::kWantsLanesStill; }
  Task begin_turn();
  void end_turn();
  /// Whether one move can take both.
  bool is_in_run(const Victim& earlier, const Victim& later);
  Task take(std::span<Victim> run);
  Victim::Fate move_out(Victim& victim);
  Task put_back(Victim& victim);
  job::Order::State outcome_of(std::span<Victim> halves);
  std::byte* copy_of(const Victim& victim);

  FakeProcess& process_;
  Verdict& verdict_;
  std::function<void(Says)> say_;
  std::shared_ptr<job::Control> control_ = std::make_shared<job::Control>();
  Mutex layout_{process_.threads};
  Signal received_{process_.threads};
  bool is_accepted_ = false;
  std::deque<std::span<job::Order>> batches_;
  size_t forks_ = 0;
  bool damaged_ = false;
};

}  // namespace pagelend::sim
