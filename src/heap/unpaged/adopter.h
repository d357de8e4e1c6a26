#pragma once

#include "heap/limits/quota.h"
#include "heap/linux/blocking_calls.h"
#include "heap/linux/proc_maps.h"
#include "heap/paging/loader.h"

namespace pagelend::pager {

/// Gives the areas there the mapping's MADV_WIPEONFORK and MADV_DONTFORK, as smaps has shown them.
void take_fork_advice(AddressSpace& space, const KernelMapping& mapping);

/// Starts to page anonymous memory that a process has already. It watches the memory first, after
/// which no page appears in it but through the pager, and then searches it for those that are
/// there.
class Adopter {
 public:
  /// `prepay` is called before a page is charged. If it gives false, room is made for that first.
  Adopter(Timers& timers, BlockingCalls blocking, Quota& quota, AddressSpace& space,
          Userfault& userfault, Loader& loader, std::function<bool(uintptr_t)> prepay);

  /// Nothing is adopted before this.
  void attach(const ProcessHandle& process) { process_ = process; }
  const AreaMap& adopted() const { return space_.areas(); }
  bool is_busy() const { return looking_ > 0 || unsearched_.size() > 0; }

  /// Whether a program that maps memory by its own system calls may have this paged.
  static bool suits_raw_programs(const KernelMapping& mapping);
  /// False if any of it is paged already, or the kernel will not have it watched.
  /// Nothing if it is to be repeated after a stall.
  std::optional<bool> try_to_adopt(Range range);
  /// The same, but it sees to that itself, and gives true meanwhile.
  bool adopt(Range range);
  struct Everything {
    /// What is adopted besides the agent's mappings.
    std::vector<Range> also;
    bool makes_raw_calls = false;
    /// Relatives by fork have many of its pages too.
    bool is_shared = false;
  };
  void adopt_all(Everything everything, std::function<void()> done);
  /// For a part of that which is watched already: its faults are served from now on. False if
  /// `adopt_all` has not begun, or must wait. It then wakes the threads there later.
  bool adopt_early(Range range);
  /// A fault has shown that a mapping now reaches this far.
  void adopt_growth_at(uintptr_t address);
  /// Takes on the pages that are present in untouched parts of its areas.
  void queue_search(Range range);
  /// What was in the range when we last looked is gone, or about to go.
  void forget(Range range) { unsearched_.erase(range); }
  /// A discard is under way there, and nothing will tell when it has ended. Pages that it is about
  /// to empty must not be saved, so none that is there already is ever adopted.
  void avoid(Range range);

 private:
  void read_all();
  void watch_next();
  void watch_gaps(Range range);
  void go_on();
  /// False if some must wait for room.
  bool take_found();
  bool has_room();
  template <class Look, class Use>
  void look(Look look, Use use);

  Timers& timers_;
  BlockingCalls blocking_;
  Quota& quota_;
  AddressSpace& space_;
  Userfault& userfault_;
  Loader& loader_;
  std::function<bool(uintptr_t)> prepay_;
  ProcessHandle process_;
  size_t looking_ = 0;
  bool looking_at_growth_ = false;
  /// What `adopt_all` was given, and has still to do.
  Everything everything_;
  bool must_read_all_ = false;
  std::deque<KernelMapping> unwatched_;
  std::function<void()> done_;
  /// Adopted memory that may hold pages from before.
  AreaMap unsearched_;
  AreaMap avoided_;
  /// The last search's result, until all of it has been taken.
  std::deque<uintptr_t> found_;
  std::vector<Range> searched_;
  Charge room_;
  std::optional<Time> asked_at_;
  Timer go_on_;
  Lifetime lifetime_;
};

}  // namespace pagelend::pager
