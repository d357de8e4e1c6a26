#pragma once

#include <deque>

#include "heap/paging/process_memory.h"
#include "sim/cluster/verdict.h"
#include "sim/paging/fake_files.h"
#include "sim/paging/fiber.h"

namespace pagelend::sim {

using job::kOsPageBytes;
using job::Range;

using Words = std::array<uint64_t, kOsPageBytes / sizeof(uint64_t)>;

/// One OS page of physical memory. Relatives by fork share it until one of them writes.
struct PageFrame {
  explicit PageFrame(size_t& in_use) : in_use(in_use) { ++in_use; }
  PageFrame(const PageFrame&) = delete;
  PageFrame& operator=(const PageFrame&) = delete;
  ~PageFrame() { --in_use; }

  size_t& in_use;
  Words words{};
  /// A pinned frame cannot be moved. One that is only referred to can, but cannot be freed.
  int pins = 0;
  int references = 0;
};

/// One OS page of a process's addresses.
struct OsPage {
  bool is_mapped = false;
  bool is_watched = false;
  /// 0 for the main userfaultfd, and else one more than the lane.
  uint8_t watcher = 0;
  /// Neighbours with the same watcher and number are in one of the kernel's mappings.
  uint8_t mapping = 0;
  /// Null while the page is missing.
  std::shared_ptr<PageFrame> frame;
  bool is_protected = false;

  /// What the page would hold without pagelend. Null stands for zeros.
  std::shared_ptr<Words> expected;
  /// The rest is the program's own record, by which its threads keep out of each other's way.
  bool is_usable = false;
  /// The page may hold zeros already.
  bool is_being_discarded = false;
  /// The pager leaves it to the kernel: a raw mremap has added it, or it has come into doubt.
  bool is_unpaged = false;
  int users = 0;
};

/// What Linux keeps for one process: its page tables, its threads and its
/// userfaultfds. The system calls take the same steps as Linux's, and other threads run in between.
class FakeProcess {
 public:
  /// The first page of the addresses is the agent's doorbell. Most of them lie in the arena.
  static constexpr Range kDoorbell{job::kArena.start - 128 * kOsPageBytes,
                                   job::kArena.start - 127 * kOsPageBytes};

  /// Its frames are counted in `frames_in_use`. It has its lanes from the start.
  FakeProcess(World& world, Verdict& verdict, Pace pace, size_t os_pages, size_t& frames_in_use,
              job::Stripes stripes = {});

  Verdict& verdict() { return verdict_; }
  Random& random() { return world_.random; }
  Range addresses() const {
    return {kDoorbell.end, kDoorbell.start + pages_.size() * kOsPageBytes};
  }
  /// Addresses outside the process's give a page that is not mapped.
  OsPage& at(uintptr_t address);
  std::span<OsPage> pages(Range range) { return {&at(range.start), range.bytes() / kOsPageBytes}; }
  std::shared_ptr<PageFrame> new_frame() { return std::make_shared<PageFrame>(frames_in_use_); }
  /// Gives the page a frame of its own, if it shares one.
  void unshare(OsPage& page);

  /// Faults until the access can be made, which the caller does before it awaits anything else.
  Task fault_in(uintptr_t address, bool write, pid_t thread);

  /// The range is free. It is not watched at first.
  void map(Range range);
  /// With `maps_again` this is mmap with MAP_FIXED.
  Task unmap(Range range, bool maps_again = false);
  /// The kernel tells of it, and leaves all as it was.
  Task fail_to_unmap(Range range);
  /// As shmat with SHM_REMAP, of which no event tells.
  void replace_unseen(Range range) { map(range); }
  Task discard(Range range);
  /// mremap, of a part of one mapping. `to` may be longer, and may start where `from` does.
  Task remap(Range from, Range to, bool is_raw);
  /// `child` is new.
  Task fork(FakeProcess& child);
  /// As much of the range's start as has one watcher.
  Range first_piece(Range range);
  /// Whether an unmap there has yet to return.
  bool is_being_unmapped(Range range) const;
  /// None of its threads may be the caller.
  void kill();
  bool is_dead() const { return pages_.empty(); }

  /// Some thread is between changing the mappings and going on after its event has been read.
  bool is_changing() const { return std::ranges::any_of(userfaults, &FakeUserfault::changing); }
  FakeUserfault& watcher_at(uintptr_t address) { return userfaults[at(address).watcher]; }
  /// The daemon is at a system call, so other threads may run: the process's, and shards.
  void interleave();
  /// A shard is about to install this page. It is most likely to stall where a change can meet it.
  void dwell_on(uintptr_t address);
  std::function<void()> overlap_shards = [] {};
  /// Called when the loop may have got something to read.
  std::function<void()> readable = [] {};

  /// The last userfaultfd, by which the daemon holds a thread inside fork.
  void hold_latch() { ++latch_holds_; }
  void release_latch();
  bool latch_has_event() const { return forking_ > 0; }

  Threads threads;
  const job::Stripes stripes;
  /// The main one, and then the lanes.
  std::deque<FakeUserfault> userfaults;
  /// Of the program, without the agent's.
  size_t running_threads = 0;
  bool refuses_raw_growth = false;
  /// The daemon has made a system call since a checker cleared this.
  bool was_called = false;
  /// A page that is about to be installed by a shard, taken by the agent or reported again, or 0.
  uintptr_t contested = 0;

 private:
  /// Places in `userfaults`.
  using Watchers = std::vector<uint8_t>;

  /// Counts an event on each watcher of the range. Gives them in the order of their addresses.
  Watchers begin_events(Range range);
  Task report(uint8_t watcher, uffd_msg event);
  Task report_unmap(Watchers watchers, Range range);
  void clear(Range range) { std::ranges::fill(pages(range), OsPage{}); }

  World& world_;
  Verdict& verdict_;
  double late_events_;
  size_t& frames_in_use_;
  std::vector<OsPage> pages_;
  OsPage outside_;
  std::list<Range> unmapping_;
  /// Events are numbered as their changes are made, to count those that are overtaken.
  uint64_t changes_made_ = 0;
  uint64_t last_reported_ = 0;
  int forking_ = 0;
  int latch_holds_ = 0;
  Signal latch_opened_{threads};
};

}  // namespace pagelend::sim
