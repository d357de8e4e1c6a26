#include "heap/jobs/process.h"

#include <fcntl.h>

#include "heap/linux/proc_threads.h"

namespace pagelend::pager {

using Stage = ProcessLife::Stage;

/// Between two reads of its events, so that few more come before the calm.
constexpr Duration kPauseOfRestless = 250us;
constexpr const char* kUnseenFork =
    "it forked with pages evicted, and the node could not see the parent's mappings";

Process::~Process() {
  record_.set_owner(kept::kNobody);
  loader().pause();
  if (agent_) agent_->orders().finish();
}

std::optional<Changes::Child> Process::make_child(Userfault userfault) {
  Process* child = family_.add_child(*this, std::move(userfault));
  if (child == nullptr) return std::nullopt;
  return Changes::Child{&child->space_, [this, child] { child->inherit(*this); }};
}

void Process::inherit(Process& parent) {
  start();
  faults().inherit(parent.faults());
  kernel_mappings_.copy_from(parent.kernel_mappings_);
  images_.follow_areas();
  record_->is_anchored =
      parent.agent_ ? parent.agent_->orders().is_anchored() : parent.record_->is_anchored;
  record_->lacks_raw_growth = parent.rules_out_raw_growth();
  const auto pause = parent.fork_latch_ ? parent.fork_latch_->keep_closed() : nullptr;
  if (const size_t freed = grant_.inherit(parent.grant_); freed > 0) {
    space_.residency().charge_inherited(freed, pause);
  } else if (!parent.fork_room_.pass_to(space_.residency(), pause)) {
    end_job_if_exposed();
  }
  page_check_.set_due(parent.page_check_.is_due());
  record_->forking_parent = parent.number_;
  keep();
  inspect_fork(&parent);
}

void Process::inspect_fork(Process* parent) {
  fork_advice_.await();
  if (parent == nullptr || !parent->fork_latch_) return follow_fork({}, {});
  parent->fork_latch_->inspect(!grant_.is_kernels(),
                               lifetime_.guard(std::bind_front(&Process::follow_fork, this)));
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

// Without the parent's mappings, all that is safe is to leave what the child has with the kernel.
void Process::follow_fork(const std::vector<KernelMapping>& parents, const ForkDoubts& doubts) {
  doubts.settle(paging_, space_.areas());
  if (parents.empty()) {
    if (userfault_.is_dead()) return;
    // The parent has mostly been killed inside the fork, and then the child never runs.
    if (space_.has_scratch_pages()) return fork_advice_.give_up();
    changes().add(Changes::Discarded{job::kEverywhere});
  }
  fork_advice_.follow(parents, doubts.replaced);
  record_->forking_parent = 0;
  changes().apply();
}

int Process::open_fork_latch(Fd userfault, uintptr_t page) try {
  if (!fork_latch_)
    fork_latch_.emplace(loop_, blocking_, status_, agent_->process(), std::move(userfault), page,
                        userfault_, latches_);
  if (fork_advice_.is_unknown()) status_.fail(kUnseenFork);
  return held_userfaults_.parked_files();
} catch (const std::system_error& error) {
  status_.fail(error.what());
  return -1;
}

// An unsealed file must go back at a writer's wish, and nothing could keep a raw call from meeting
// that.
void Process::offer(const std::shared_ptr<Channel>& channel, MappedFiles::Answer file,
                    size_t bytes) {
  if (!agent_) return channel->refuse("the file cannot be paged");
  if (!file.paged || file.paged->is_sealed()) return accept_offer(*channel, std::move(file));
  agent_->code().run([this, channel, file, bytes](bool has_raw_calls) {
    if (!has_raw_calls) return accept_offer(*channel, file);
    status_.note(fmt::format(
        "{} could not be paged: it has no seal, and the program has code that may make raw memory "
        "calls; see 'pagelend seal'",
        file.paged->name()));
    accept_offer(*channel, {.left = std::make_shared<KernelMappings::Mapping>(nullptr, bytes)});
  });
}

void Process::accept_offer(Channel& channel, MappedFiles::Answer file) {
  const auto accept = [&](job::Mapping mapping, int fd) {
    channel.send({.kind = job::Kind::accepted, .number = static_cast<uint64_t>(mapping)}, {}, fd);
  };
  if (file.left) {
    accept(job::Mapping::kernels, -1);
    return kernel_mappings_.offer(std::move(file.left));
  }
  accept(file.image ? job::Mapping::image : job::Mapping::own_pages, file.paged->fd());
  if (file.image) options_.tell(Option::images, OptionOutcome::used);
  calls_.offered_image = std::move(file.image);
  calls_.offered = std::move(file.paged);
  faults().suspect_files();
}

void Process::give_back_wanted_files() {
  if (calls_.offered && calls_.offered->is_wanted()) calls_.offered.reset();
  if (agent_) agent_->give_back({}, {});
}

void Process::tell_unsupervised() {
  if (agent_) agent_->tell_unsupervised();
}

// Closing the userfaultfd of a process that is still dying walks its page tables, or frees them.
void Process::kill() {
  const bool has_latch = fork_latch_ && !userfault_.is_dead();
  if (agent_) agent_->process().kill();
  life_.kill();
  held_userfaults_.abandon(userfault_.fd());
  watch_.reset();
  if (!has_latch) return;
  Fd copy(fcntl(fork_latch_->fd(), F_DUPFD_CLOEXEC, 0));
  last_to_close_ = blocking_.keep(std::move(copy));
}

void Process::set_reading(bool wanted) {
  if (watch_) watch_->set_events(wanted && !read_again_.running() ? uint32_t{EPOLLIN} : 0);
}

void Process::set_current(bool current) {
  if (lines_) lines_->set_current(current);
}

bool Process::admit_event(const KernelMessage& event) {
  using Kind = KernelMessage::Kind;
  if (fork_advice_.is_unknown()) status_.fail(kUnseenFork);
  if (event.kind == Kind::discard) grant_.discarding(event.range);
  if (event.kind != Kind::fork && grant_.is_kernels()) {
    if (event.kind != Kind::discard) grant_.unmapped(event.range);
    grant_.forget(event.range);
    return false;
  }
  if (!fork_latch_) return true;
  event.kind == Kind::fork ? fork_latch_->hold() : fork_latch_->order().changed(event);
  return true;
}

void Process::events_read() {
  if (fork_latch_) fork_latch_->settle();
  if (agent_ && changes().needs_calm()) agent_->make_calm();
  if (!changes().is_restless()) return;
  read_again_.start_in(kPauseOfRestless);
  set_reading(false);
}

bool Process::admit_fault(Fault& fault) {
  loop_.polling().faulted(loop_.timers().now());
  memory_.expect_wait(pid(), fault);
  if (fork_advice_.is_unknown()) {
    status_.fail(kUnseenFork);
    return false;
  }
  if (fault.protection && grant_.intercept_write(fault.address)) return false;
  if (!fault.protection && grant_.is_open() && space_.areas().find(fault.address) == nullptr &&
      grant_.intercept_touch(fault.address))
    return false;
  if (lines_) fault.seen = lines_->wait_began(fault.thread, fault.address);
  return true;
}

bool Process::admit_call(const Call& call) {
  if (fork_latch_) fork_latch_->order().calm();
  return !grant_.intercept(call);
}

Changes::MakeChild Process::forked(int userfaultfd) {
  return [this, child = held_userfaults_.hold(Fd(userfaultfd))] { return make_child(child); };
}

// The filter comes late, so another thread may have been past it already, and a process that shares
// the memory does not get it. One look that finds neither settles that for good. Hooks pass the
// filter even where there is no agent, and then nobody hears of their growth.
bool Process::rules_out_raw_growth() {
  if (!agent_) return false;
  if (!agent_->orders().refuses_raw_growth()) {
    record_->lacks_raw_growth = false;
  } else if (fork_latch_ && !record_->lacks_raw_growth &&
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

void Process::wrote_to_file(uintptr_t address) {
  agent_
      ? agent_->give_back_written(address)
      : status_.fail("a child that it forked behind the C library's back wrote to a mapped file");
}

void Process::prepare_fork() {
  fork_flush_.run([this] { fork_room_.make([this] { answer(0); }); });
}

void Process::note_read(const Call& call) {
  const auto done = lifetime_.guard([this] { answer(0); });
  if (!options_.is_on(Option::imports)) return answer(-ENOTSUP);
  if (!call.has_valid_range()) return imports_.close(done);
  if (!agent_ || !imports_.takes_notes()) return answer(-ENOTSUP);
  const auto from = std::bit_cast<job::ReadSource>(call.value);
  const auto used = [this] { options_.tell(Option::imports, OptionOutcome::used); };
  imports_.note(agent_->process(),
                {static_cast<int>(from.fd), from.is_named != 0, call.range, from.position,
                 lifetime_.guard(used)},
                done);
}

void Process::carry_out(const Call& call) {
  if (!kernel_mappings_.follow(call)) return answer(-EAGAIN);
  if (call.kind == job::Call::Kind::fork) return prepare_fork();
  if (call.kind == job::Call::Kind::note_read)
    return options_.when_known([this, call] { note_read(call); });
  if (call.adopts_range()) {
    adopter_.adopt(call.range);
    return answer(0);
  }
  if (call.kind == job::Call::Kind::wake_agent) {
    agent_->channel().send({.kind = job::Kind::idle});
    return answer(0);
  }
  if (call.kind == job::Call::Kind::announce) {
    if (fork_latch_) fork_latch_->order().announce(call.range);
    record_->announced = {call.range.start, call.range.end};
    return answer(0);
  }
  if (call.kind == job::Call::Kind::on_fork && fork_latch_) {
    calls_.carry_out(call);
    return fork_latch_->when_open([this] { answer(0); });
  }
  if (call.kind == job::Call::Kind::give_back)
    return agent_->give_back(call.range, [this] { answer(0); });
  answer(calls_.carry_out(call));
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

void Process::follow(ProcessLife::Step step) {
  using Kind = ProcessLife::Step::Kind;
  if (!life_.is_served()) {
    watch_.reset();
  } else if (!watch_) {
    watch_.emplace(loop_, userfault_.fd(), EPOLLIN, [this](uint32_t events) {
      // The kernel reports an error on a userfaultfd that the job has made blocking.
      (events & EPOLLERR) != 0 ? status_.fail(kTampered) : paging_.read_messages();
    });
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
  lines_->flush();
  lines_.reset();
  run_ahead_.reset();
  unpaged_watch_.reset();
  freeze_watch_.reset();
  grant_.detach();
  adopter_.attach({});
  if (fork_latch_) latches_.add(Fd(fcntl(fork_latch_->fd(), F_DUPFD_CLOEXEC, 0)));
  agent_->forget_record();
  fork_latch_.reset();
  end_job_if_exposed();
  agent_.reset();
  changes().drop_calls();
  evictor().keep_all();
  space_.residency().park();
  start();
  changes().apply();
  // A child that shares the memory may be waiting in one of those calls.
  answer(0);
}

}  // namespace pagelend::pager
