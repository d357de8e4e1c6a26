#pragma once

#include "abi/protocol.h"
#include "heap/linux/blocking_calls.h"
#include "heap/linux/datagrams.h"
#include "heap/linux/parked_files.h"
#include "heap/linux/userfault.h"
#include "heap/paging/job_status.h"

namespace pagelend::pager {

/// Keeps each of a job's userfaultfds open until its memory is dead, also after the job has been
/// ended, and in ParkedFiles even after the daemon's death. A process without an agent is not known
/// by its pid, and would otherwise read zeros.
class HeldUserfaults {
 public:
  /// `gone` is called when a hunt has left none.
  HeldUserfaults(Timers& timers, BlockingCalls blocking, DescriptorBudget& descriptors,
                 JobStatus& status, const job::Token& token, std::function<void()> gone,
                 const kept::Place& place = {});

  int parked_files() const { return parked_.socket(); }

  /// Call it before the process can run.
  Userfault hold(Fd userfault);
  /// The same for a forked child's, unless it is held already. It has `lanes` if its parent has
  /// `stripes`.
  Userfault hold_child(int userfault, std::vector<Fd> lanes, job::Stripes stripes);
  /// Holds one of the earlier daemon's, with its lanes. Throws std::runtime_error.
  Userfault inherit(const kept::Estate::Node& job, int32_t earlier);
  /// For inherited ones that the earlier daemon may not have parked.
  void park(std::span<const int> userfaults);
  /// Lanes are a help, so they leave most of a user's descriptors to what is needed.
  bool has_room_for_lanes() const;
  /// Holds the lanes that have been added to a held one, and gives it these stripes.
  void open_lanes(const Userfault& userfault, job::Stripes stripes);
  /// Its memory is dead, or none of it is watched any more.
  void let_go(int userfault) { held_.erase(userfault); }
  /// Nobody serves it any more. If its memory stays alive, whoever waits for a page gets an error,
  /// be it a process that could not be killed or a reader from outside.
  void abandon(int userfault);
  /// For when the keeper has gone. From now on, as long as any memory lives, it kills the user's
  /// processes that have the job's token in their environment.
  void hunt();
  /// Kills them once in any case, since a small program has no userfaultfd to show that it lives.
  /// The job must last until then, or a program that starts would drop the token and run on.
  void kill_unattached(std::function<void()> done);
  bool empty() const { return held_.empty() && !is_killing_; }

 private:
  struct Held {
    Userfault userfault;
    DescriptorBudget::Ticket ticket;
    bool is_abandoned = false;
    kept::Record<kept::Lanes> lanes;
  };

  Userfault add(Fd userfault);
  void keep_lanes(const Userfault& userfault, job::Stripes stripes);
  bool any_left();
  void kill_marked();
  void refuse_faults();

  BlockingCalls blocking_;
  DescriptorBudget& descriptors_;
  JobStatus& status_;
  kept::Id job_;
  job::Token token_;
  std::function<void()> gone_;
  ParkedFiles parked_;
  DescriptorBudget::Ticket sockets_;
  /// By descriptor.
  std::map<int, Held> held_;
  bool is_killing_ = false;
  Duration pause_ = 20ms;
  Timer kill_marked_;
  Timer refuse_faults_;
  Lifetime lifetime_;
};

}  // namespace pagelend::pager
