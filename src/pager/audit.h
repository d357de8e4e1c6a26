#pragma once

#include "pager/loader.h"
#include "pager/proc_maps.h"

namespace pagelend::pager {

/// Compares a process's size, as /proc gives it, with what the pager has put there. What cannot be
/// paged is charged to the job all the same, up to three eighths of its memory, and is named in the
/// job's report. Mappings are read by errands, since that can take long and waits for the process.
class Audit {
 public:
  /// While `adopts`, anonymous memory that it finds outside the pager is paged from then on.
  Audit(JobContext& job, AddressSpace& space, Userfault& userfault, const Loader& loader, pid_t pid,
        std::function<bool()> adopts);

  Audit(const Audit&) = delete;
  Audit& operator=(const Audit&) = delete;
  ~Audit() { set_charge(0); }

  /// A fault has shown that a mapping now reaches this far.
  void adopt_growth_at(uintptr_t address);
  /// What was in the range when we last looked is gone, or about to go.
  void forget(Range range) { unsearched_.erase(range); }

 private:
  size_t bytes_outside() const;
  void check();
  void charge_for(size_t outside_bytes);
  void set_charge(size_t pages);
  template <class Look, class Use>
  void look(Look look, Use use);
  void inspect(const std::vector<KernelMapping>& mappings);
  bool adopt(Range range);
  void search();

  JobContext& job_;
  AddressSpace& space_;
  Userfault& userfault_;
  const Loader& loader_;
  pid_t pid_;
  std::function<bool()> adopts_;
  /// Bytes outside the pager that call for no closer look.
  size_t explained_;
  size_t charged_ = 0;
  /// While an inspection is under way, the bytes that called for it.
  std::optional<size_t> unexplained_;
  size_t looking_ = 0;
  bool looking_at_growth_ = false;
  /// Adopted memory that may hold pages from before.
  AreaMap unsearched_;
  Chore check_;
  Timer next_check_;
  Lifetime lifetime_;
};

}  // namespace pagelend::pager
