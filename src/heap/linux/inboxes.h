#pragma once

#include "core/base/timers.h"
#include "heap/linux/inbox.h"

namespace pagelend::pager {

/// Reads all of one process's userfaultfds as if they were one. journal/decisions/lanes.md has the
/// argument.
///
/// Events come in the order in which the loop has read them. Those that shards have read are of no
/// hook, so they are unmaps and discards, whose order does not matter.
///
/// A fork gives an event on the main userfaultfd, and then one on each lane. Each is parked, and
/// its userfaultfd is left unread, until all have come. So only one fork at a time is past the main
/// one, and none is heard before an event that came earlier on a lane.
class Inboxes {
 public:
  /// `fail` ends the job.
  Inboxes(Timers& timers, const Userfault& userfault, std::function<void(const char*)> fail);

  /// Readable while `gather` has work. It changes when lanes are added.
  int fd() const { return poll_ ? poll_.get() : userfault_.fd(); }
  /// From now on the next daemon finds the events.
  void set_owner(kept::Id process);
  /// Call it once the userfaultfd has got its lanes. Throws std::system_error.
  void add_lanes();
  /// The events that an earlier daemon had read, and had not made records of. `last` is the newest
  /// record that it has made. A fork whose events it had parked is parked again.
  std::vector<KernelMessage> inherit(const kept::Estate::Node& process, const kept::Event* last);

  /// Reads, if it can, and says whether `messages` has an event. No install may be under way.
  bool gather();
  void clear() { messages_.clear(); }
  std::span<const KernelMessage> messages() const { return messages_; }
  /// These follow their namesakes in ProcessMemory.
  void hearing(const KernelMessage* event);
  bool is_mid_fork() const { return all_[0]->parked() != nullptr; }
  std::vector<std::shared_ptr<Lane>> lanes() const { return {all_.begin() + 1, all_.end()}; }
  bool lend(const std::shared_ptr<job::Control>& control);
  void take_back();
  bool are_lent() const { return are_lent_; }

  /// The lanes of the child whose fork is being heard. The caller must take them over.
  std::vector<Fd> child_lanes() const;
  /// Gives up a fork that is not whole, and gives those of the child's userfaultfds that have come.
  std::vector<Fd> abandon_fork();

 private:
  bool has_lanes() const { return userfault_.blocking().stripes().lanes != 0; }
  void gather_from_all();
  void take(Inbox& inbox);
  void take_fork(Inbox& inbox, uffd_msg& fork);
  void check(const Inbox& inbox, const KernelMessage& message);
  void give(Inbox& inbox, uffd_msg& message);
  void follow_fork(bool looks_for_failure);
  void look_again();
  void poll_those_to_read();

  Userfault userfault_;
  std::function<void(const char*)> fail_;
  /// The main one comes first.
  std::vector<std::shared_ptr<Inbox>> all_;
  kept::Id owner_ = kept::kNobody;
  /// With lanes: an epoll descriptor, an eventfd in it, and a bit for each inbox that it has.
  Fd poll_;
  std::shared_ptr<Fd> bell_;
  uint32_t polled_ = 0;
  /// Those whose gates have refused the last read.
  uint32_t put_off_ = 0;
  bool are_lent_ = false;

  std::vector<KernelMessage> messages_;
  /// For each of those, where the kernel has put it.
  std::vector<std::pair<Inbox*, uffd_msg*>> origins_;
  std::optional<size_t> hearing_;
  /// Those whose events are among them.
  std::vector<Inbox*> unheard_;
  bool has_whole_fork_ = false;

  Duration next_look_ = kRetryDelay;
  Timer look_again_;
  Timer wake_strays_;
};

}  // namespace pagelend::pager
