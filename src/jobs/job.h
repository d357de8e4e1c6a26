#pragma once

#include "admin/job_facts.h"
#include "files/mapped/file_access.h"
#include "files/mapped/mapped_file.h"
#include "heap/linux/keeper_mark.h"
#include "jobs/held_userfaults.h"
#include "jobs/job_history.h"
#include "jobs/job_parts.h"
#include "jobs/node_parts.h"
#include "jobs/process.h"
#include "jobs/timeline.h"
#include "os/cpu_meter.h"
#include "os/machine_memory.h"

namespace pagelend::pager {

/// One `pagelend run`: a command and all its descendants. It lasts until its keeper and the last of
/// its processes have gone.
class Job final : Process::Family {
 public:
  /// `runner` leads to its keeper. `start`, `description` and `rules` are what that has asked for,
  /// and go into the job's record. `over` is called from the loop, and destroys the job later. With
  /// an `earlier` job it throws std::runtime_error, and `inherit` must follow.
  Job(NodeParts& node, std::unique_ptr<Channel> runner, const kept::Job& start,
      std::string_view description, std::string_view rules, Quota::Caps caps,
      std::function<void()> over, const std::optional<kept::Estate::Node>& earlier);
  Job(const Job&) = delete;
  Job& operator=(const Job&) = delete;
  ~Job() override;

  /// What taking a job over needs of the node.
  struct Heir {
    std::function<std::unique_ptr<Channel>(Fd connection)> adopt;
    std::function<std::shared_ptr<Image>(kept::Id earlier)> image;
  };
  /// Takes over the files and processes of an earlier daemon's job. Throws std::runtime_error,
  /// after which the job must be ended. It is in job_inheritance.cc.
  void inherit(const kept::Estate::Node& earlier, const Heir& heir);
  /// Follows once all jobs have their pages again, since only then is it known what else fits.
  void reserve_inherited();

  /// These answer an agent's message. The first two take the channel if they accept, and offers are
  /// answered later.
  void join(std::unique_ptr<Channel>& channel, Fd userfault, Process::Program program);
  void claim(std::unique_ptr<Channel>& channel, uint64_t process);
  /// Its `pagelend run`, or 0.
  pid_t runner() const { return runner_ ? runner_->peer().pid : 0; }
  /// Takes the descriptor, for the process's next offer.
  void offer_seal(uint64_t process, Fd& seal);
  void offer_file(std::shared_ptr<Channel> channel, uint64_t process, Fd file, uint64_t number,
                  std::string_view text);
  void send_image(Channel& channel, uint64_t process, uint64_t position);
  void note(std::string_view text) { parts_.status.note(text); }
  void note_unseen_reads() { record_->has_unseen_reads = true; }
  void fail(const std::string& reason);

  /// Records them for the next daemon, since `pagelend run` may be gone by then. Outermost first.
  /// `earlier` has an earlier daemon's records of the innermost, and of those entered since.
  void keep_cgroups(std::span<const MemoryCgroup> cgroups,
                    std::span<const kept::Found<kept::Cgroup>> earlier);
  /// That of a process which is about to run a program, or to be attached.
  void note_cgroup(const MemoryCgroup& cgroup);
  /// Call it before the job has a page.
  void keep_terms(const kept::Terms& terms, const Allowance& allowed);
  void save_history() { history_.save(); }

  pid_t keeper() const { return marked_keeper(held_userfaults_.parked_files()); }
  bool is_in(const Allocation& allocation) const { return allocation.has_member(parts_.quota); }
  bool is_squeezed() const { return parts_.quota.is_squeezed(); }
  /// Whether the kernel has killed in its cgroups. That counts only until the command has exited.
  bool has_memory_kill();
  bool awaits_disk() const { return parts_.scratch.counters().waiting_pages > 0; }
  const kept::Terms& terms() const { return *terms_; }

  /// Any user can ask, so it looks at each process at most once a second.
  const JobFacts& facts();

 private:
  using Inherited = std::vector<std::pair<Process*, Process::Earlier>>;
  /// The second half of `inherit`: with all tables whole, it goes on with what was under way.
  void resume(const kept::Estate::Node& earlier, const Inherited& all, const Heir& heir);
  Process* add_process(Userfault userfault, Process::Program program, uint64_t number);
  Process* add_child(const Process& parent, Userfault userfault) override;
  void ended(const Process& process) override;
  void tell_keeper(uint64_t process, const Userfault& userfault) override;
  void attach(Process& process, std::unique_ptr<Channel> channel);
  Offer with_seal(uint64_t process, Fd file);
  void on_runner(Parcel* parcel);
  std::vector<pid_t> pids() const;
  Timeline::Phase progress();
  Bound shortage() const;
  void heed_entered_cgroups();
  void finish_if_due();
  void send_report();
  void halt_beside_loop();
  void kill_all();
  void reap();

  std::unique_ptr<Channel> runner_;
  /// It counts until the job is ended.
  kept::Record<kept::Job> record_;
  std::function<void()> over_;
  NodeParts& node_;
  JobParts parts_;
  JobHistory history_;
  MemoryCgroup innermost_;
  kept::Record<kept::Cgroup> cgroup_;
  /// The other cgroups in which its programs have started. A kill counts in its victim's.
  std::map<std::string, kept::Record<kept::Cgroup>> entered_;
  Timer look_at_entered_{node_.loop.timers(), [this] { heed_entered_cgroups(); }};
  kept::Record<kept::Terms> terms_;
  MappedFiles files_;
  SpaceReaper reaper_;
  HeldUserfaults held_userfaults_;
  InheritedLatches latches_;
  std::map<uint64_t, std::unique_ptr<Process>> processes_;
  /// By process, until the offer of its file.
  std::map<uint64_t, std::shared_ptr<Fd>> seals_;
  /// The node does not hear when a process that is not attached has done with its copy.
  std::vector<std::shared_ptr<KernelMappings::Mapping>> copies_of_unattached_;
  std::vector<uint64_t> ended_;
  /// Under this daemon.
  size_t processes_with_lanes_ = 0;
  JobFacts facts_{.pid = runner_->peer().pid, .uid = parts_.blocking.user(), .way = "agent"};
  CpuMeter cpu_;
  /// These two are the timeline's.
  CpuMeter any_cpu_;
  CpuMeter user_cpu_{CpuMeter::Mode::user};
  Time next_cpu_look_{};
  ProgramCosts costs_;
  Timeline timeline_{node_.loop.timers(), [this] { return progress(); }};
  std::string failure_;
  /// The keeper waits for the report.
  bool is_finishing_ = false;
  bool reported_ = false;
  /// The command has exited, and what it has left running goes on.
  bool left_others_ = false;
  bool killed_ = false;
  /// A thread is stopping its processes, which die afterwards.
  bool is_halting_ = false;
  Timer reap_;
  Timer shed_patches_;
  Lifetime lifetime_;
};

}  // namespace pagelend::pager
