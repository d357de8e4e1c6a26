#pragma once

#include "core/base/lifetime.h"
#include "heap/paging/address_space.h"

namespace pagelend::pager {

/// Makes room for a child before a process forks. Either may then write every page that they share,
/// and the kernel copies it without a fault that we could hold.
class ForkRoom {
 public:
  /// `fork_pages` counts the room for all the node's children.
  ForkRoom(Timers& timers, Quota& quota, FixedPages& fork_pages, AddressSpace& parent);
  ForkRoom(const ForkRoom&) = delete;
  ForkRoom& operator=(const ForkRoom&) = delete;
  ~ForkRoom();

  /// Calls `ready` once as many pages are charged as the process still has resident.
  void make(std::function<void()> ready);
  /// The child's tables are about to be made, which charge themselves.
  void give_way_to_tables() { set_pages(pages_ - std::min(pages_, std::exchange(tables_, 0))); }
  /// A fork has happened, and its room passes to the child. Other threads may have made the parent
  /// larger meanwhile: `pause` is kept until the rest is charged too, and should hold up the fork.
  /// False if no room was asked for.
  bool pass_to(Residency& child, std::shared_ptr<void> pause);

  /// Gives no less than the forks that have got their room, and have neither returned nor failed.
  std::function<size_t()> most_under_way = [] { return 0; };

  kept::Record<kept::ExpectedForks>& record() { return record_; }
  /// Expects the forks that an earlier daemon has let this process begin. They have no room.
  void inherit(const kept::Estate::Node& process);

 private:
  void gather();
  void take(Charge charge);
  void set_pages(size_t pages);

  Timers& timers_;
  Quota& quota_;
  FixedPages& fork_pages_;
  AddressSpace& parent_;
  /// Threads that are about to fork.
  size_t forks_ = 0;
  size_t pages_ = 0;
  /// The part of those that is for tables.
  size_t tables_ = 0;
  bool asking_ = false;
  /// No more room was to be had.
  bool stalled_ = false;
  std::function<void()> ready_;
  Time progressed_;
  Timer gather_;
  Timer expire_;
  kept::Record<kept::ExpectedForks> record_{kept::kNobody, {}};
  Timer keep_;
  Lifetime lifetime_;
};

}  // namespace pagelend::pager
