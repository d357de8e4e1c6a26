#include "jobs/job.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/random.h>
#include <ranges>

#include <climits>
#include <nlohmann/json.hpp>

#include "jobs/report.h"
#include "os/kernel_features.h"

namespace pagelend::pager {
namespace {

/// Each cgroup's count is read on the loop, whenever a program starts.
constexpr size_t kMostEntered = 256;
using job::Kind;

/// Its latch, a copy of its userfaultfd on the way to the keeper, its Control block
/// and a handle to kill it by. HeldUserfaults counts the userfaultfd itself.
constexpr size_t kDescriptorsAProcess = 5;
constexpr size_t kMaxProcesses = 8192;
/// Stopping one takes about 0.1 ms.
constexpr size_t kMostStoppedByLoop = 64;
/// Looking at the time of more processes would hold faults up.
constexpr size_t kMostTimed = 128;

uint64_t secret_number() {
  uint64_t number = 0;
  must(getrandom(&number, sizeof number, 0), "getrandom");
  return number | 1U;
}

}  // namespace

Job::Job(NodeParts& node, std::unique_ptr<Channel> runner, const kept::Job& start,
         std::string_view description, std::string_view rules, Quota::Caps caps,
         std::function<void()> over, const std::optional<kept::Estate::Node>& earlier)
    : runner_(std::move(runner)),
      record_(kept::kNobody, start, kept::tail_of(description)),
      over_(std::move(over)),
      node_(node),
      parts_(node, runner_->peer().uid, std::move(caps), std::bind_front(&Job::fail, this),
             {record_.id(), earlier}),
      history_(node.loop.timers(), parts_, earlier),
      files_({node.loop.timers(), parts_.blocking, node.kernel_files, parts_.quota, parts_.status},
             parts_.files, parts_.tables, node.images),
      reaper_(node.slicer, [this] { reap_.soon(); }),
      held_userfaults_(node.loop.timers(), parts_.blocking, node.descriptors, parts_.status,
                       {start.token[0], start.token[1]}, [this] { reap_.soon(); },
                       {record_.id(), earlier}),
      latches_(node.loop, node.loop.timers(), held_userfaults_, record_.id()),
      reap_(node.loop.timers(), [this] { reap(); }),
      shed_patches_(node.loop.timers(), [this] {
        if (!killed_ && parts_.patches.shed()) shed_patches_.start_in(1ms);
      }) {
  ++node.counters.jobs_started;
  ++node.counters.jobs_running;
  runner_->set_handler([this](Parcel* parcel) { on_runner(parcel); });
  parts_.status.warn = [this](const std::string& sentence) {
    if (runner_) runner_->send({.kind = Kind::warning}, sentence);
  };
  Tenant& tenant = parts_.quota.tenant();
  tenant.touched = [this] { return parts_.status.touched_pages(); };
  tenant.sleep.worked = [this]() -> std::optional<Duration> {
    if (processes_.size() > kMostTimed) return std::nullopt;
    return cpu_.total(pids()) + parts_.status.counters().waits.sum();
  };
  facts_.describe(description);
  if (!earlier) parts_.programs.set_rules(rules);
  record_->descriptors = {runner_->fd()};
  record_.set_owner(0);
  if (earlier) {
    shed_patches_.soon();
  } else {
    runner_->send({.kind = Kind::accepted, .token = {start.token[0], start.token[1]}}, {},
                  held_userfaults_.parked_files());
  }
}

Job::~Job() {
  --node_.counters.jobs_running;
  facts().log_as_finished(failure_);
}

void Job::keep_cgroups(std::span<const MemoryCgroup> cgroups,
                       std::span<const kept::Found<kept::Cgroup>> earlier) {
  // A user can nest cgroups more deeply than any path may be.
  while (cgroups.back().path.native().size() > PATH_MAX)
    cgroups = cgroups.first(cgroups.size() - 1);
  innermost_ = cgroups.back();
  cgroup_ = {record_.id(),
             {static_cast<uint32_t>(cgroups.size() - 1), innermost_.v1,
              earlier.empty() ? innermost_.kills() : earlier.front()->kills},
             kept::tail_of(innermost_.path.native())};
  for (const auto& found : earlier | std::views::drop(1))
    entered_[std::string(found.text())] = {record_.id(), *found, kept::tail_of(found.text())};
  look_at_entered_.soon();
}

void Job::note_cgroup(const MemoryCgroup& cgroup) {
  const std::string& path = cgroup.path.native();
  if (cgroup.path == innermost_.path || is_finishing_ || entered_.contains(path)) return;
  if (entered_.size() == kMostEntered || path.size() > PATH_MAX)
    return fail("its processes are in more cgroups than its node can watch");
  entered_[path] = {
      record_.id(), {0, cgroup.v1, cgroup.kills(), kills_on_machine()}, kept::tail_of(path)};
  look_at_entered_.soon();
}

// A cgroup's count goes with it, so any kill on the machine since the last look may have been its.
bool Job::has_memory_kill() {
  if (left_others_) return false;
  const uint64_t on_machine = entered_.empty() ? 0 : kills_on_machine();
  for (auto each = entered_.begin(); each != entered_.end();) {
    kept::Cgroup& kept = *each->second;
    if (MemoryCgroup{each->first, kept.is_v1}.kills() > kept.kills) return true;
    const bool is_gone = access(each->first.c_str(), F_OK) != 0;
    if (is_gone && kills_on_machine() > kept.kills_on_machine) return true;
    kept.kills_on_machine = on_machine;
    each = is_gone ? entered_.erase(each) : std::next(each);
  }
  return innermost_.kills() > cgroup_->kills;
}

// The keeper watches only the job's own.
void Job::heed_entered_cgroups() {
  if (entered_.empty() || is_finishing_ || left_others_) return;
  has_memory_kill() ? fail(job::kMemoryKill) : look_at_entered_.start_in(500ms);
}

void Job::keep_terms(const kept::Terms& terms, const Allowance& allowed) {
  terms_ = {record_.id(), terms};
  parts_.allowance.limit = allowed.limit;
  parts_.allowance.outer = allowed.outer;
  if (allowed.outer) parts_.status.count_touched_in({allowed.outer, &allowed.outer->touched});
  facts_.is_licensed = terms.is_licensed != 0;
}

std::vector<pid_t> Job::pids() const {
  std::vector<pid_t> pids;
  for (const auto& [number, process] : processes_) {
    if (process->pid() != 0) pids.push_back(process->pid());
  }
  return pids;
}

Timeline::Phase Job::progress() {
  std::vector<ProgramCosts::Sample> samples;
  samples.reserve(processes_.size());
  for (const auto& [number, process] : processes_) samples.push_back(process->take_sample());
  costs_.add(samples, parts_.status.distinct_pages().now);
  const PagingCounters& counters = parts_.status.counters();
  std::vector<pid_t> timed = pids();
  timed.resize(std::min(timed.size(), kMostTimed));
  const Duration computed = user_cpu_.total(timed);
  const auto seconds = [](Duration time) { return std::chrono::duration<double>(time).count(); };
  const auto real = [](uint64_t number) { return static_cast<double>(number); };
  const double page_seconds = 8 * kPageBytes / node_.link_speed;
  // Until its first eviction it has fitted, even while its charge lags behind its growth.
  const bool has_evicted =
      counters.evicted_clean + counters.evicted_dirty + counters.evicted_zero > 0;
  const PagingCounters& on_node = node_.counters.paging;
  return {
      .wall = seconds(node_.loop.timers().now() - history_.started()),
      .computed = seconds(computed),
      .waited = seconds(counters.all_waits()),
      .in_kernel = seconds(any_cpu_.total(timed) - computed),
      .slow_reads = seconds(counters.slow_reads),
      .writing = seconds(node_.disk.counters().writing),
      .receiving = real(on_node.remote - on_node.lines) * page_seconds,
      .sending = real(node_.cache.owner.counters().pushed) * page_seconds,
      .pages = real(counters.remote + counters.disk) - real(counters.first_reads + counters.lines),
      .lines = real(counters.lines),
      .first_reads = real(counters.first_reads),
      .written = real(parts_.scratch.counters().stored_pages),
      .refaults = parts_.status.refaults.count(),
      .depths = parts_.status.refaults.depths(),
      .touched = has_evicted ? real(parts_.status.touched_pages() * kPageBytes) : 0,
      .resident = real(parts_.quota.held() * kPageBytes),
      .shortage = shortage(),
      .wants_index = files_.has_overflowed()};
}

// More of its own allowance is of no use without the site's, and neither is without idle memory.
Bound Job::shortage() const {
  const size_t touched = parts_.status.touched_pages();
  const size_t at_hand = parts_.quota.held() + parts_.allowance.used;
  if (node_.cache.epochs.totals().free < (touched - std::min(touched, at_hand)) / 2)
    return Bound::idle_memory;
  Bound cap = Bound::nothing;
  for (const Allowance* each = &parts_.allowance; each != nullptr; each = each->outer.get()) {
    if (each->is_tight()) cap = each->is_sites ? Bound::max_borrow : Bound::borrow;
  }
  return cap;
}

const JobFacts& Job::facts() {
  const Time now = node_.loop.timers().now();
  if (now >= next_cpu_look_) {
    next_cpu_look_ = now + 1s;
    facts_.cpu_us = cpu_.total(pids()) / 1us;
    parts_.imports.note_unsealed();
    timeline_.update();
  }
  const JobStatus& status = parts_.status;
  facts_.wall_us = (now - history_.started()) / 1us;
  facts_.wait_us = status.counters().waits.sum() / 1us;
  facts_.resident_bytes = parts_.quota.held() * kPageBytes;
  facts_.touched_bytes = std::max(status.distinct_pages().now * kPageBytes, facts_.resident_bytes);
  facts_.lent_bytes = (parts_.scratch.pages().lent_pages() + files_.lent_pages()) * kPageBytes;
  facts_.remote_faults = status.counters().remote;
  facts_.disk_faults = status.counters().disk;
  facts_.first_reads = status.counters().first_reads;
  facts_.wants_seal = std::ranges::any_of(status.notes(), is_sealing_advice);
  const Allowance& allowance = parts_.allowance;
  facts_.peak_bytes = history_.peaks().touched_pages * kPageBytes;
  facts_.borrowed_bytes = allowance.peak * kPageBytes;
  facts_.slurm_peak_bytes = allowance.outer ? allowance.outer->touched.peak * kPageBytes : 0;
  facts_.slurm_borrowed_bytes =
      std::max(allowance.peak, allowance.outer ? allowance.outer->peak : 0) * kPageBytes;
  facts_.lost_us = timeline_.lost() / 1us;
  facts_.bound_by = timeline_.bound();
  facts_.has_overflowed = history_.peaks().touched_pages > history_.peaks().resident_pages ||
                          allowance.peak > 0 || facts_.lost_us > 0;
  facts_.advice = parts_.programs.advice();
  return facts_;
}

void Job::join(std::unique_ptr<Channel>& channel, Fd userfault, Process::Program program) {
  Userfault fresh = held_userfaults_.hold(std::move(userfault));
  if (!fresh.enable()) {
    held_userfaults_.let_go(fresh.fd());
    return channel->refuse("the node cannot set up its userfaultfd; see 'pagelend doctor'");
  }
  Process* process = add_process(std::move(fresh), program, secret_number());
  if (process == nullptr) return channel->refuse("its job has been ended");
  process->start();
  process->keep();
  attach(*process, std::move(channel));
}

void Job::claim(std::unique_ptr<Channel>& channel, uint64_t process) {
  const auto found = processes_.find(process);
  if (killed_ || found == processes_.end() || !found->second->awaits_agent()) {
    return channel->refuse("its job has been ended");
  }
  channel->send({.kind = Kind::userfaultfd}, {}, found->second->userfault_fd());
  attach(*found->second, std::move(channel));
}

void Job::offer_seal(uint64_t process, Fd& seal) {
  if (process == 0 || processes_.contains(process)) {
    seals_[process] = parts_.blocking.keep(std::move(seal));
  }
}

Offer Job::with_seal(uint64_t process, Fd file) {
  const auto seal = seals_.extract(process);
  return {std::move(file), seal ? std::move(*seal.mapped()) : Fd()};
}

void Job::offer_file(std::shared_ptr<Channel> channel, uint64_t process, Fd file, uint64_t number,
                     std::string_view text) {
  channel->set_handler([](const Parcel*) {});
  job::OfferedPart part;
  text.copy(reinterpret_cast<char*>(&part), sizeof part);
  const auto found = processes_.find(process);
  MappedFiles::Wish wish{.part = {part.offset, part.bytes},
                         .unpaid_bytes = number & ~job::kNamedIndex,
                         .needs_copy = part.needs_copy != 0 || found == processes_.end()};
  Offer offer = with_seal(process, std::move(file));
  offer.is_named = (number & job::kNamedIndex) != 0;
  if (part.fingerprint != Sha256{}) offer.fingerprint = part.fingerprint;
  offer.reader = Reader{Rights::of_peer(channel->fd()), runner()};
  wish.done = [this, channel = std::move(channel), process](MappedFiles::Answer decided) {
    if (const auto asker = processes_.find(process); asker != processes_.end())
      return asker->second->files().offer(*channel, std::move(decided));
    if (decided.copy) copies_of_unattached_.push_back(decided.copy->charge());
    ProcessFiles::answer(*channel, {.copy = decided.copy});
  };
  if (found == processes_.end() || (!offer.seal && !offer.is_named && !offer.fingerprint))
    return files_.offer(std::move(offer), std::move(wish));
  // Closing a job's file can wait for its server.
  ProcessOptions& options = found->second->options();
  options.when_known([this, &options, kept = parts_.blocking.keep(std::move(offer)), wish] {
    MappedFiles::Wish whole = wish;
    whole.wants_image = options.is_on(Option::images) && kernel::has_images();
    files_.offer(std::move(*kept), std::move(whole));
  });
}

void Job::send_image(Channel& channel, uint64_t process, uint64_t position) {
  const auto found = processes_.find(process);
  const Image* image = found != processes_.end() ? found->second->files().offered_image() : nullptr;
  if (image == nullptr || position >= image->files()->bytes())
    return channel.refuse("the file has no image");
  const ImageFiles::Place place = image->files()->place_of(position);
  channel.send({.kind = Kind::accepted, .process = place.offset, .number = place.bytes_left}, {},
               place.for_jobs);
}

// The keeper holds each userfaultfd too, so that none closes before its process is dead.
void Job::tell_keeper(uint64_t process, const Userfault& userfault) {
  if (userfault.blocking().stripes().lanes != 0) ++processes_with_lanes_;
  for (uint64_t place = 0; const int each : userfault.blocking().descriptors()) {
    if (runner_)
      runner_->send({.kind = Kind::hold, .process = process, .number = place++}, {}, each);
  }
}

Process* Job::add_process(Userfault userfault, Process::Program program, uint64_t number) {
  tell_keeper(number, userfault);
  DescriptorBudget::Ticket ticket =
      node_.descriptors.take(parts_.blocking.user(), kDescriptorsAProcess);
  if (!ticket || processes_.size() == kMaxProcesses) fail("it has too many processes for its node");
  if (killed_) return nullptr;
  ++record_->processes_started;
  try {
    auto process =
        std::make_unique<Process>(node_, parts_, number, std::move(userfault), program,
                                  reaper_.share(parts_.make_space(node_), std::move(ticket)),
                                  held_userfaults_, latches_, static_cast<Family&>(*this));
    return processes_.emplace(number, std::move(process)).first->second.get();
  } catch (const std::system_error& error) {
    fail(fmt::format("the node cannot take another of its processes: {}", error.what()));
    return nullptr;
  }
}

Process* Job::add_child(const Process& parent, Userfault userfault) {
  return add_process(std::move(userfault), parent.program(), secret_number());
}

void Job::ended(const Process& process) {
  ended_.push_back(process.number());
  reap_.soon();
}

void Job::attach(Process& process, std::unique_ptr<Channel> channel) {
  try {
    process.attach(node_, parts_, std::move(channel));
    if (left_others_) process.tell_unsupervised();
  } catch (const std::runtime_error& error) {
    fail(fmt::format("the node cannot take another of its processes: {}", error.what()));
  }
}

void Job::on_runner(Parcel* parcel) {
  if (parcel == nullptr) {
    record_.set_owner(kept::kNobody);
    runner_.reset();
    is_finishing_ = false;
    const auto kill_the_rest = [this] {
      held_userfaults_.hunt();
      kill_all();
    };
    if (reported_ && !left_others_) return kill_the_rest();
    held_userfaults_.kill_unattached(kill_the_rest);
  } else if (parcel->message.kind == Kind::finish && !reported_) {
    heed_entered_cgroups();
    left_others_ = parcel->message.number != 0;
    for (const auto& [number, process] : processes_) {
      if (left_others_) process->tell_unsupervised();
    }
    is_finishing_ = true;
    finish_if_due();
  }
}

// The keeper may hear of a process's end before we do.
void Job::finish_if_due() {
  if (!is_finishing_ || reported_ || killed_) return;
  for (const auto& [number, process] : processes_) process->note_core();
  if (killed_) return;
  send_report();
}

void Job::send_report() {
  if (std::exchange(reported_, true)) return;
  parts_.imports.note_unsealed();
  timeline_.update();
  nlohmann::json report = report_of(parts_, history_.peaks());
  report["bound_by"] = timeline_.chief_bound();
  report["lost_s"] = timeline_.lost() / 1.0s;
  report["largest_programs"] = costs_.report();
  report["forecast"] = timeline_.forecast();
  report["processes"] = record_->processes_started;
  report["processes_with_lanes"] = processes_with_lanes_;
  report["takeovers"] = record_->takeovers;
  report[job::kUnseenReadsKey] = record_->has_unseen_reads;
  runner_->send({.kind = Kind::report},
                report.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
}

void Job::fail(const std::string& reason) {
  if (killed_) return;
  record_.set_owner(kept::kNobody);
  spdlog::warn("ended a job of user {}: {:?}", parts_.blocking.user(), reason);
  ++node_.counters.jobs_failed;
  failure_ = reason;
  if (runner_) {
    runner_->refuse(reason);
    send_report();
  }
  halt_job(held_userfaults_.parked_files(), parts_.blocking.user(), kMostStoppedByLoop)
      ? kill_all()
      : halt_beside_loop();
}

// Those that could read a wrong byte stop at once. None dies before all have stopped.
void Job::halt_beside_loop() {
  killed_ = is_halting_ = true;
  for (const auto& [number, process] : processes_) process->halt();
  const auto parked =
      parts_.blocking.keep(Fd(fcntl(held_userfaults_.parked_files(), F_DUPFD_CLOEXEC, 0)));
  parts_.blocking.run([parked, user = parts_.blocking.user()] { halt_job(parked->get(), user); },
                      lifetime_.guard([this] {
                        is_halting_ = false;
                        kill_all();
                      }));
}

// The oldest go first, so that no parent sees its child die and acts on that.
void Job::kill_all() {
  killed_ = true;
  std::multimap<Time, Process*> by_age;
  for (const auto& [number, process] : processes_)
    by_age.emplace(process->known_since(), process.get());
  for (const auto& [since, process] : by_age) process->kill();
  reap_.soon();
}

void Job::reap() {
  for (const uint64_t number : std::exchange(ended_, {})) {
    bool has_lanes = false;
    if (const auto ended = processes_.extract(number)) {
      costs_.add({{ended.mapped()->take_sample()}}, 0);
      has_lanes = ended.mapped()->has_lanes();
      ended.mapped()->note_core();
      held_userfaults_.let_go(ended.mapped()->userfault_fd());
    }
    seals_.erase(number);
    if (!runner_ || killed_ || (runner_->withdraw(Kind::hold, number) && !has_lanes)) continue;
    runner_->send({.kind = Kind::let_go, .process = number});
  }
  finish_if_due();
  if (killed_ && !is_halting_) processes_.clear();
  if (runner_ || !reaper_.empty() || !held_userfaults_.empty()) return;
  // Its destructor would free all their patches and copies in one turn.
  parts_.slots.is_releasing() ? reap_.start_in(1ms) : over_();
}

}  // namespace pagelend::pager
