#pragma once

#include "core/kept/record.h"
#include "heap/linux/userfault.h"
#include "heap/shards/lane.h"

namespace pagelend::pager {

KernelMessage decode(const uffd_msg& message);

/// One userfaultfd of a process, and its last read. The kernel writes that into a record, so the
/// next daemon finds an event whichever thread has read it. The gate stays closed from then until
/// `finish`. All but the methods of Lane are for the loop's thread.
class Inbox final : public Lane {
 public:
  /// For the process's main userfaultfd.
  explicit Inbox(const Userfault& process) : process_(process), own_(process.blocking()) {}
  /// For a lane. A shard that needs the loop writes to `bell`, which is an eventfd.
  Inbox(Userfault process, size_t lane, std::shared_ptr<Fd> bell);
  ~Inbox() override { drop_child(); }

  kept::Record<kept::Messages>& record() { return record_; }
  const BlockingUserfault& userfault() const { return own_; }

  /// Reads from the kernel, and if `singly` no further than to an event. False if the gate refuses.
  bool fill(bool singly);
  /// Whether a shard has read an event, or may be doing so, that has not been taken.
  bool may_have_kept() const;
  /// Gives what has been read, once.
  std::span<uffd_msg> take();
  /// One of those events is being made a record. `done` follows.
  void hearing(const uffd_msg& event);
  void done(uffd_msg& event);
  /// All of them have been heard. This opens the gate, unless a fork is parked.
  void finish();

  /// Leaves a fork's event unheard, until the process's other userfaultfds have given theirs.
  void park(uffd_msg& fork) { parked_ = &fork; }
  /// The same for one that an earlier daemon has read.
  void inherit_fork(Fd child);
  uffd_msg* parked() const { return parked_; }
  /// Ends that, and gives the child's userfaultfd, if any. `finish` follows.
  int unpark();
  /// The same for a child that will never run.
  void drop_child();

  /// The agent's memory must be given before the first time.
  void lend(std::shared_ptr<job::Control> control);

  Read read(std::span<Fault> room) override;
  ProcessMemory::Filled install(Range range, Bytes bytes, bool is_writable) override {
    return shards_.fill(range, bytes.data(), is_writable, false);
  }
  ProcessMemory::Filled map_image(Range range) override { return shards_.map_image(range); }
  void wake(Range range) override { own_.wake(range); }
  int fd() const override { return own_.fd(); }

 private:
  std::span<uffd_msg> room() const;
  void let_agent_go_on() const;

  /// It sees to the last close.
  Userfault process_;
  BlockingUserfault own_;
  BlockingUserfault shards_ = own_.for_shard();
  /// In Control::lanes_turn.
  uint32_t bit_ = 0;
  std::shared_ptr<Fd> bell_;
  std::shared_ptr<job::Control> control_;
  kept::Record<kept::Messages> record_{kept::kNobody, {}};
  /// The gate hands it from a shard to the loop.
  size_t untaken_ = 0;
  uffd_msg* parked_ = nullptr;
};

}  // namespace pagelend::pager
