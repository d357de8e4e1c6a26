#pragma once

#include "ahead/lines/process_lines.h"
#include "ahead/prefetch/ahead_pages.h"
#include "ahead/prefetch/scouts.h"
#include "files/images/process_images.h"
#include "heap/limits/freeze_watch.h"
#include "heap/link/agent_link.h"
#include "heap/linux/userfault_memory.h"
#include "heap/options/process_options.h"
#include "heap/paging/paging.h"
#include "heap/paging/space_reaper.h"
#include "heap/unpaged/unpaged_watch.h"
#include "jobs/calls.h"
#include "jobs/mapping_rules.h"
#include "jobs/page_check.h"
#include "jobs/process_files.h"
#include "jobs/process_forks.h"
#include "jobs/process_lanes.h"
#include "jobs/process_life.h"
#include "jobs/program_costs.h"

namespace pagelend::pager {

struct JobParts;
struct NodeParts;

/// One address space of a job, from its start to its end. It has the process's Paging, and all that
/// needs Linux beside it. process_wiring.cc puts those parts together, and mapping_rules.h says
/// which of them may change a mapping.
class Process final : Paging::Listener, AgentLink::Listener {
 public:
  /// The job that the process belongs to.
  class Family {
   public:
    virtual ~Family() = default;
    /// Gives a new process for the child's userfaultfd, or null. Until it has been started, it is
    /// destroyed only together with its parent.
    virtual Process* add_child(const Process& parent, Userfault userfault) = 0;
    /// The process may be destroyed, but not before this returns.
    virtual void ended(const Process& process) = 0;
    /// The process has these userfaultfds now.
    virtual void tell_keeper(uint64_t process, const Userfault& userfault) = 0;
  };

  /// What a forked child has in common with its parent.
  struct Program {
    uintptr_t doorbell = 0;
    /// It bypasses libc, so we look for its mappings.
    bool makes_raw_calls = false;
  };

  /// `number` is the secret by which a forked child claims it. Throws std::system_error.
  Process(NodeParts& node, JobParts& job, uint64_t number, Userfault userfault, Program program,
          SpaceReaper::Space space, HeldUserfaults& held_userfaults, InheritedLatches& latches,
          Family& family);
  ~Process() override;

  uint64_t number() const { return number_; }
  Time known_since() const { return known_since_; }
  Program program() const { return program_; }
  int userfault_fd() const { return userfault_.fd(); }
  bool has_lanes() const { return memory_.stripes().lanes != 0; }
  /// Zero until it is attached.
  pid_t pid() const { return calls_.pid; }
  bool awaits_agent() const { return life_.stage() == ProcessLife::Stage::unattached; }
  AddressSpace& space() { return space_; }
  Evictor& evictor() { return paging_.evictor(); }
  Loader& loader() { return paging_.loader(); }
  bool is_dead() const { return userfault_.is_dead(); }
  ProcessOptions& options() { return options_; }
  ProgramCosts::Sample take_sample() {
    return {name_, space_.residency().touched(), std::exchange(space_.waited, {})};
  }
  ProcessFiles& files() { return files_; }

  /// Begins to read its userfaultfd.
  void start() { follow(life_.start()); }
  /// From now on the next daemon finds it. A forked child does that by itself.
  void keep() { record_.set_owner(status_.record()); }
  /// `channel` leads to the agent's thread. `earlier` is as in AgentLink, and it throws as that
  /// does.
  void attach(NodeParts& node, JobParts& job, std::unique_ptr<Channel> channel,
              const kept::Found<kept::Agent>* earlier = nullptr);
  /// `pagelend run` has exited, and the process goes on.
  void tell_unsupervised();
  /// Kills it if it is attached, and serves it no more.
  void kill();
  /// The same, but only stops it. `kill` follows.
  void halt();

  /// If it has died, this notes what has become of its core.
  void note_core();

  // These take over an earlier daemon's process, and throw std::runtime_error. All of a job's
  // processes take each step before any takes the next.
  using Earlier = kept::Found<kept::Process>;
  void inherit_tables(const Earlier& earlier, const AddressSpace::FindContent& find_content,
                      SharedBlocks::Known& shared);
  void resume_agent(const kept::Estate::Node& job, const kept::Found<kept::Agent>& earlier);
  /// Its fork had not been followed to the end. `parent` is null if that has gone.
  void resume_fork(Process* parent);
  /// `child` is as in Paging::inherit_events.
  void resume_events(const Earlier& earlier, const std::function<int(int32_t)>& child);
  void reserve_inherited() { grant_.reserve_inherited(); }

 private:
  std::optional<Changes::Child> make_child(Userfault userfault);
  /// The address space is a copy of the parent's now.
  void inherit(Process& parent);
  /// Ends the job if the process has no agent, and could read zeros once the daemon has died.
  void end_job_if_exposed();
  /// As in Grant.
  bool prepay(uintptr_t address);

  // These are what Paging tells.
  void set_reading(bool wanted) override;
  void set_current(bool current) override;
  bool admit_event(const KernelMessage& event) override;
  void events_read() override;
  bool turns_away(const Fault& fault) override {
    return run_ahead_ && run_ahead_->turns_away(fault);
  }
  bool allows_shards() override { return life_.is_served(); }
  bool admit_fault(Fault& fault) override;
  bool admit_call(const Call& call) override;
  Changes::MakeChild forked(int userfaultfd) override;
  void vacating(Range range) override { adopter_.forget(range); }
  void carry_out(const Call& call) override;
  bool has_one_thread() override { return forks_.has_one_thread(); }
  bool rules_out_raw_growth() override;
  void changes_applied() override;
  void held_faults_served() override;
  void unknown_memory(uintptr_t address) override { adopter_.adopt_growth_at(address); }
  void wrote_to_file(uintptr_t address) override { files_.give_back_written(address); }

  // These are what AgentLink tells.
  void agent_gone(bool whole) override;
  int open_fork_latch(Userfault latch) override;
  void giving_back(Range range, std::shared_ptr<KernelMappings::Mapping> charge) override {
    files_.kernel_mappings().add(range, std::move(charge));
  }
  std::pair<kept::Id, int> kept_parts() const override { return {record_.id(), forks_.latch_fd()}; }
  void lines_mapped(const job::Message& answer) override { lines_->answered(answer); }
  void lane_made(Parcel& answer) override { lanes_.receive(answer); }

  Changes& changes() { return paging_.changes(); }
  Faults& faults() { return paging_.faults(); }
  void answer(std::optional<int64_t> result) { paging_.answer(result); }
  ProcessLife::Facts facts() { return {userfault_.is_dead(), changes().has_forks()}; }
  /// Ends the job, unless the agent has gone and no other process shares the memory.
  void fail_if_in_use(const char* reason);
  void review();
  void answer_after_search();
  void look_for_exit();
  void watch_messages();
  void follow(ProcessLife::Step step);
  void go_on_without_agent();

  EventLoop& loop_;
  BlockingCalls blocking_;
  JobStatus& status_;
  uint64_t number_;
  /// As the kernel had it when the process was attached, so a script has its own.
  std::string name_;
  Time known_since_ = Time::clock::now();
  /// A copy of its latch's userfaultfd once it has been killed, for the blocking pool to close
  /// last.
  std::shared_ptr<Fd> last_to_close_;
  Userfault userfault_;
  Program program_;
  kept::Record<kept::Process> record_;
  HeldUserfaults& held_userfaults_;
  Family& family_;
  SpaceReaper::Space own_space_;
  AddressSpace& space_ = *own_space_;
  UserfaultMemory memory_;
  ProcessLanes lanes_;
  Paging paging_;
  PageCheck page_check_;
  Calls calls_;
  ProcessFiles files_;
  ProcessForks forks_;
  Adopter adopter_;
  Grant grant_;
  std::optional<AgentLink> agent_;
  std::optional<UnpagedWatch> unpaged_watch_;
  std::optional<FreezeWatch> freeze_watch_;
  ProcessOptions options_;
  AheadPages ahead_pages_;
  std::optional<Scouts> run_ahead_;
  std::optional<ProcessLines> lines_;
  ProcessImages images_;
  ProcessLife life_;
  /// It is set once the agent has gone, and belongs in the blocking pool.
  std::function<bool()> is_shared_;
  bool is_asking_if_shared_ = false;
  bool has_counted_threads_ = false;
  Timer review_;
  Timer look_for_exit_{loop_.timers(), [this] { look_for_exit(); }};
  Timer read_again_;
  /// It runs while a call waits for the search of the code.
  Timer search_wait_;
  std::optional<Watch> watch_;
  Lifetime lifetime_;
};

}  // namespace pagelend::pager
