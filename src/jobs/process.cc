#include "jobs/process.h"

#include <fcntl.h>

#include "heap/linux/proc_threads.h"
#include "jobs/cores.h"
#include "os/inherit_descriptor.h"
#include "os/stopped_processes.h"

namespace pagelend::pager {

using Stage = ProcessLife::Stage;

/// Between two reads of its events, so that few more come before the calm.
constexpr Duration kPauseOfRestless = 250us;

Process::~Process() {
  record_.set_owner(kept::kNobody);
  loader().pause();
  if (agent_) agent_->orders().finish();
  forks_.drop_latch();
}

std::optional<Changes::Child> Process::make_child(Userfault userfault) {
  Process* child = family_.add_child(*this, std::move(userfault));
  if (child == nullptr) return std::nullopt;
  return Changes::Child{&child->space_, [this, child] { child->inherit(*this); }};
}

void Process::inherit(Process& parent) {
  start();
  faults().inherit(parent.faults());
  files_.kernel_mappings().copy_from(parent.files_.kernel_mappings());
  look_for_exit_.start_in({});
  forks_.flush().inherit(parent.forks_.flush());
  images_.follow_areas();
  record_->is_anchored =
      parent.agent_ ? parent.agent_->orders().is_anchored() : parent.record_->is_anchored;
  record_->lacks_raw_growth = parent.rules_out_raw_growth();
  const auto pause = parent.forks_.pause();
  if (const size_t freed = grant_.inherit(parent.grant_); freed > 0) {
    space_.residency().charge_inherited(freed, pause);
  } else if (!parent.forks_.room().pass_to(space_.residency(), pause)) {
    end_job_if_exposed();
  }
  page_check_.set_due(parent.page_check_.is_due());
  record_->forking_parent = parent.number_;
  keep();
  forks_.inspect(&parent.forks_, !grant_.is_kernels());
}

void Process::end_job_if_exposed() {
  if (record_->is_anchored) return;
  const bool maps_files = std::ranges::any_of(space_.areas().within(job::kEverywhere),
                                              [](const Area& area) { return bool(area.file); });
  if (!maps_files && !space_.has_scratch_pages()) return;
  fail_if_in_use(
      "a child that was made behind the C library's back needs evicted pages, which is safe only "
      "where the job may use io_uring");
}

int Process::open_fork_latch(Userfault latch) try {
  forks_.add_latch(agent_->process(), std::move(latch));
  forks_.require_known_pages();
  return held_userfaults_.parked_files();
} catch (const std::system_error& error) {
  status_.fail(error.what());
  return -1;
}

bool Process::prepay(uintptr_t address) {
  if (grant_.has_lapsed() && unpaged_watch_) unpaged_watch_->lose_page();
  return grant_.prepay(address);
}

void Process::tell_unsupervised() {
  if (agent_) agent_->tell_unsupervised();
}

// Closing the userfaultfd of a process that is still dying walks its page tables, or frees them.
void Process::kill() {
  const bool has_latch = forks_.latch_fd() >= 0 && !userfault_.is_dead();
  if (agent_) agent_->process().kill();
  life_.kill();
  held_userfaults_.abandon(userfault_.fd());
  for (Fd& child : memory_.inboxes().abandon_fork())
    held_userfaults_.abandon(held_userfaults_.hold(std::move(child)).fd());
  watch_.reset();
  if (!has_latch) return;
  Fd copy(fcntl(forks_.latch_fd(), F_DUPFD_CLOEXEC, 0));
  last_to_close_ = blocking_.keep(std::move(copy));
}

void Process::halt() {
  if (agent_ && agent_->process().is_users(pid()) &&
      agent_->process().life() != ProcessHandle::Life::gone)
    stop_threads_of(pid());
  life_.kill();
  watch_.reset();
}

void Process::set_reading(bool wanted) {
  if (watch_) watch_->set_events(wanted && !read_again_.running() ? uint32_t{EPOLLIN} : 0);
}

void Process::set_current(bool current) {
  if (lines_) lines_->set_current(current);
}

bool Process::admit_event(const KernelMessage& event) {
  using Kind = KernelMessage::Kind;
  forks_.require_known_pages();
  if (event.kind == Kind::discard) grant_.discarding(event.range);
  if (event.kind != Kind::fork && event.kind != Kind::discard && grant_.is_open())
    grant_.unmapped(event.range);
  if (event.kind != Kind::fork && grant_.is_kernels()) {
    grant_.forget(event.range);
    return false;
  }
  forks_.admit_event(event);
  return true;
}

void Process::events_read() {
  forks_.events_read();
  if (agent_ && changes().needs_calm()) agent_->make_calm();
  if (!changes().is_restless()) return;
  read_again_.start_in(kPauseOfRestless);
  set_reading(false);
}

bool Process::admit_fault(Fault& fault) {
  loop_.polling().faulted(loop_.timers().now());
  if (!forks_.require_known_pages()) return false;
  if (fault.protection && grant_.intercept_write(fault.address)) return false;
  if (!fault.protection && grant_.is_open() && space_.areas().find(fault.address) == nullptr &&
      grant_.intercept_touch(fault.address))
    return false;
  if (lines_) fault.seen = std::min(fault.seen, lines_->wait_began(fault.thread, fault.address));
  return true;
}

bool Process::admit_call(const Call& call) {
  forks_.admit_call();
  return !grant_.intercept(call);
}

Changes::MakeChild Process::forked(int userfaultfd) {
  const Userfault child =
      held_userfaults_.hold_child(userfaultfd, memory_.inboxes().child_lanes(), memory_.stripes());
  return [this, child] {
    forks_.room().give_way_to_tables();
    return make_child(child);
  };
}

// The filter comes late, so another thread may have been past it already, and a process that shares
// the memory does not get it. One look that finds neither settles that for good. Hooks pass the
// filter even where there is no agent, and then nobody hears of their growth.
bool Process::rules_out_raw_growth() {
  if (!agent_) return false;
  if (!agent_->orders().refuses_raw_growth()) {
    record_->lacks_raw_growth = false;
  } else if (forks_.latch_fd() >= 0 && !record_->lacks_raw_growth &&
             !std::exchange(has_counted_threads_, true)) {
    record_->lacks_raw_growth = has_one_thread();
  }
  return record_->lacks_raw_growth;
}

void Process::changes_applied() {
  rules_out_raw_growth();
  if (changes().empty()) images_.follow_areas();
}

void Process::held_faults_served() {
  if (life_.stage() == Stage::ending) review();
}

void Process::carry_out(const Call& call) {
  using Kind = job::Call::Kind;
  if (!files_.kernel_mappings().follow(call)) return answer(-EAGAIN);
  switch (call.kind) {
    case Kind::fork:
      return forks_.prepare();
    case Kind::announce:
      return forks_.announce(call.range);
    case Kind::on_fork:
      return forks_.answer_between_forks(calls_.carry_out(call).value_or(0));
    case Kind::map_file:
      return files_.map_file(call);
    case Kind::note_read:
      return options_.when_known([this, call] { files_.note_read(call); });
    case Kind::give_back:
      return agent_->give_back(call.range, call.value, [this] { answer(0); });
    case Kind::search_code:
      if (call.value == 1) return answer_after_search();
      agent_->code().tell_agent([] {});
      return answer(0);
    case Kind::wake_agent:
      agent_->channel().send({.kind = job::Kind::idle});
      return answer(0);
    default:
      if (!call.adopts_range()) return answer(calls_.carry_out(call));
      return adopter_.try_to_adopt(call.range).has_value() ? answer(0) : answer(std::nullopt);
  }
}

void Process::note_core() {
  if (agent_) note_core_of(*agent_, userfault_, status_);
}

void Process::agent_gone(bool whole) {
  is_shared_ = std::bind_front(does_another_map, agent_->process(), program_.doorbell,
                               agent_->control_inode());
  follow(life_.lose_agent(whole, facts()));
}

void Process::fail_if_in_use(const char* reason) {
  if (!is_shared_) return status_.fail(reason);
  if (std::exchange(is_asking_if_shared_, true)) return;
  blocking_.fetch(is_shared_, lifetime_.guard([this, reason](bool is_shared) {
    is_asking_if_shared_ = false;
    if (is_shared) status_.fail(reason);
    if (life_.stage() == Stage::agent_gone) held_userfaults_.abandon(userfault_.fd());
  }));
}

void Process::review() {
  const Stage before = life_.stage();
  follow(life_.review(facts()));
  if (before != Stage::unattached || !life_.is_served()) return;
  if (!space_.residency().may_grow() || space_.residency().starves_node()) {
    fail_if_in_use(
        "a child needs memory, and cannot evict: it was forked behind the C library's back, in a "
        "root without /proc or at a ulimit");
  }
}

// A child of a raw fork says nothing when it exits. Until we notice, the job pays for the copies of
// indexes that it has inherited, and the next copy may not fit.
void Process::look_for_exit() {
  constexpr Duration kInterval = 10ms;
  if (!awaits_agent() || !files_.kernel_mappings().has_copies()) return;
  is_dead() ? review_.start_in({}) : look_for_exit_.start_in(kInterval);
}

void Process::watch_messages() {
  watch_.emplace(loop_, memory_.inboxes().fd(), EPOLLIN, [this](uint32_t events) {
    // The kernel reports an error on a userfaultfd that the job has made blocking.
    (events & EPOLLERR) != 0 ? status_.fail(kTampered) : paging_.read_messages();
  });
}

void Process::follow(ProcessLife::Step step) {
  using Kind = ProcessLife::Step::Kind;
  if (!life_.is_served()) {
    watch_.reset();
  } else if (!watch_) {
    watch_messages();
  }
  if (step.failure != nullptr) status_.fail(step.failure);
  if (step.failure_if_shared != nullptr) fail_if_in_use(step.failure_if_shared);
  if (step.kind == Kind::review_later) review_.start_in(step.wait);
  if (step.kind == Kind::go_on_without_agent) go_on_without_agent();
  if (step.kind == Kind::copy_children) changes().apply_later();
  if (step.kind == Kind::remove) family_.ended(*this);
}

void Process::go_on_without_agent() {
  note_core();
  record_->is_anchored = agent_->orders().is_anchored();
  agent_->orders().finish();
  faults().predictors().remove(*lines_);
  faults().predictors().remove(*run_ahead_);
  lines_.reset();
  run_ahead_.reset();
  unpaged_watch_.reset();
  freeze_watch_.reset();
  grant_.detach();
  adopter_.attach({});
  forks_.pass_latch_on();
  agent_->forget_record();
  forks_.drop_latch();
  end_job_if_exposed();
  memory_.detach();
  agent_.reset();
  changes().drop_calls();
  evictor().keep_all();
  space_.residency().park();
  start();
  changes().apply();
  // A child that shares the memory may be waiting in one of those calls.
  answer(0);
}

void Process::inherit_tables(const Earlier& earlier, const AddressSpace::FindContent& find_content,
                             SharedBlocks::Known& shared) {
  userfault_.lock().await_earlier_daemons();
  record_->is_anchored = earlier->is_anchored;
  record_->lacks_raw_growth = earlier->lacks_raw_growth;
  record_->forking_parent = earlier->forking_parent;
  record_->announced = earlier->announced;
  if (!earlier.newest<kept::Agent>()) space_.residency().park();
  space_.inherit(earlier.the<kept::Space>(), find_content);
  grant_.inherit(earlier.the<kept::Grant>(), space_.residency().size(), shared);
  forks_.room().inherit(earlier);
  images_.follow_areas();
  page_check_.set_due(true);
  loader().pause();
  start();
  keep();
}

void Process::resume_agent(const kept::Estate::Node& job, const kept::Found<kept::Agent>& earlier) {
  ForkLatch& latch = forks_.add_latch(
      agent_->process(), Userfault(inherit_descriptor(earlier, earlier->descriptors[3])));
  latch.inherit_doubts(job, earlier->descriptors[3]);
  latch.order().announce({record_->announced[0], record_->announced[1]});
  agent_->resume(held_userfaults_.parked_files());
}

void Process::resume_fork(Process* parent) {
  forks_.resume(parent != nullptr ? &parent->forks_ : nullptr, !grant_.is_kernels());
}

// The faults that the earlier daemon had read come again once their threads are woken.
void Process::resume_events(const Earlier& earlier, const std::function<int(int32_t)>& child) {
  const auto recorded = earlier.the<kept::Space>().all<kept::Event>();
  paging_.inherit_events(
      recorded, memory_.inboxes().inherit(earlier, recorded.empty() ? nullptr : &*recorded.back()),
      child);
  if (agent_) agent_->control().get().lanes_turn &= ~(job::Control::kWantsLanesStill - 1);
  if (agent_) page_check_.start(agent_->process());
  userfault_.wake_all();
}

// A library's server may hang. Until the search ends, the agent reckons with raw calls.
void Process::answer_after_search() {
  constexpr Duration kLongestWait = 5s;
  search_wait_.start_in(kLongestWait);
  agent_->code().tell_agent([this] {
    if (!search_wait_.running()) return;
    search_wait_.cancel();
    answer(0);
  });
}

}  // namespace pagelend::pager
