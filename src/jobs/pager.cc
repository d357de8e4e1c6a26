#include "jobs/pager.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/random.h>

#include "abi/passage_socket.h"
#include "files/reads/server.h"
#include "heap/limits/allocations.h"
#include "heap/limits/slurm_step.h"
#include "jobs/job.h"
#include "jobs/kept_job.h"
#include "jobs/node_parts.h"
#include "jobs/preloads.h"
#include "os/inherit_descriptor.h"
#include "os/listener.h"
#include "os/unix_socket.h"

namespace pagelend {
namespace {

using job::Kind;
using pager::Channel;
using pager::DescriptorBudget;
using pager::Job;
using pager::NodeParts;
using pager::Parcel;
using pager::send_parcel;

constexpr size_t kMinCapPages = 256;
/// It fits a record, and is more than a status shows.
constexpr size_t kMaxDescriptionBytes = 4096;

constexpr job::Message kNodeIsFull{.kind = Kind::refused, .number = job::kNodeIsFull};
constexpr const char* kTooManyProcesses = "the user has too many processes on the node";

/// Whether another message follows it on its connection.
bool has_sequel(Kind kind) {
  return kind == Kind::want_device || kind == Kind::offer_seal || kind == Kind::show_seal;
}

bool is_root_or_in(gid_t group, const Rights& rights) {
  return rights.user == 0 || rights.group == group || std::ranges::count(rights.groups, group) > 0;
}

/// Up to the next zero byte, which goes too.
std::string_view take_part(std::string_view& text) {
  const std::string_view part = text.substr(0, text.find('\0'));
  text.remove_prefix(std::min(part.size() + 1, text.size()));
  return part;
}

Fd inherit_listener(const kept::Estate* earlier, std::string_view name) {
  if (earlier == nullptr) return {};
  for (const auto& listener : earlier->root().all<kept::Listener>()) {
    if (listener.text() == name) return inherit_descriptor(listener, listener->descriptors[0]);
  }
  throw std::runtime_error("a record of it is missing");
}

/// A socket in `run_dir` that stays the same from one daemon to the next.
struct KeptListener {
  KeptListener(EventLoop& loop, const std::filesystem::path& run_dir, std::string_view name,
               Listener::Hooks hooks, const kept::Estate* earlier)
      : listener(loop, run_dir / name, SOCK_SEQPACKET, std::move(hooks),
                 inherit_listener(earlier, name)),
        record(0, {{listener.fd()}}, kept::tail_of(name)) {}

  Listener listener;
  kept::Record<kept::Listener> record;
};

/// The socket by which a connection has come.
enum class Way : uint8_t { job_socket, passage };

std::vector<MemoryCgroup> cgroups_of(const kept::Found<kept::Cgroup>& innermost) {
  std::vector<MemoryCgroup> all{{innermost.text(), innermost->is_v1}};
  while (all.size() <= innermost->depth)
    all.insert(all.begin(), {all.front().path.parent_path(), innermost->is_v1});
  return all;
}

// A process that has gone seems to be in the root.
void note_cgroup(Job& job, const std::vector<MemoryCgroup>& cgroups) {
  if (cgroups.size() > 1) job.note_cgroup(cgroups.back());
}

}  // namespace

/// Takes connections, and passes each to the job that it names.
class Pager::Lobby {
 public:
  Lobby(EventLoop& loop, Cache& cache, FileDisk& disk, SealOpener& seals,
        const std::filesystem::path& run_dir, const kept::Estate* earlier)
      : node_{.loop = loop, .cache = cache, .disk = disk, .seals = seals},
        passage_(loop, run_dir, job::kPassageSocketName, hooks_for(Way::passage), earlier),
        job_socket_(loop, run_dir, job::kSocketName, hooks_for(Way::job_socket), earlier),
        reads_(loop, cache.memory, node_.indexes, node_.blocking, node_.descriptors,
               node_.counters.index_read_bytes),
        reap_(loop.timers(), [this] { reap(); }) {
    allocations_.keep_notes_in(run_dir);
    allocations_.member_awaits_disk = [this](const pager::Allocation& allocation) {
      return std::ranges::any_of(jobs_, [&](const auto& each) {
        return each.second->is_in(allocation) && each.second->awaits_disk();
      });
    };
    allocations_.end_members = [this](const pager::Allocation& allocation) {
      for (const auto& [token, job] : jobs_) {
        if (job->is_in(allocation))
          job->fail("its cgroup is over its memory limit, and no more of it can be evicted");
      }
    };
  }

  const PagerCounters& counters() const { return node_.counters; }
  pager::Rivals& rivals() { return node_.rivals; }
  void set_link_speed(double bits_a_second) { node_.link_speed = bits_a_second; }
  void set_shard_ports(ShardPorts& ports) { node_.shard_ports = &ports; }
  pager::Allocations& allocations() { return allocations_; }
  void set_userfaultfd_group(gid_t group) { userfaultfd_group_ = group; }
  void refuse_jobs(std::string reason) { refusal_ = std::move(reason); }
  const auto& jobs() const { return jobs_; }
  std::vector<JobFacts> facts() const;
  std::vector<Account> accounts() const {
    return accounts_.with(facts(), node_.loop.timers().now());
  }
  void inherit(const kept::Estate& earlier, const TakenOver& taken_over);

 private:
  Listener::Hooks hooks_for(Way way);
  void admit(ClientSocket socket, const ucred& peer, Way way);
  void reap();
  void on_message(std::unique_ptr<Channel>& channel, Parcel& parcel, Way way);
  void admit_job(std::unique_ptr<Channel>& channel, Parcel& parcel, bool is_full);
  void turn_away(Channel& channel, const job::Message& message, const char* reason);
  /// The user's innermost job that the process descends from, or null.
  Job* job_around(const ucred& process) const;
  void start_job(std::unique_ptr<Channel> runner, const Parcel& request);
  Job& add_job(std::unique_ptr<Channel> runner, const kept::Job& start, const kept::Terms& terms,
               std::string_view description, std::string_view rules,
               const std::optional<kept::Estate::Node>& earlier);
  bool inherit_job(const kept::Found<kept::Job>& earlier, const Job::Heir& heir);

  NodeParts node_;
  pager::Allocations allocations_{node_.loop.timers(), node_.cache.memory.limit()};
  KeptListener passage_;
  KeptListener job_socket_;
  reads::Server reads_;
  pager::Preloads preloads_{node_.cache, node_.disk, node_.blocking, node_.indexes, node_.seals};
  std::map<const Channel*, std::unique_ptr<Channel>> visitors_;
  std::map<job::Token, std::unique_ptr<Job>> jobs_;
  std::vector<job::Token> over_;
  Accounts accounts_;
  std::optional<gid_t> userfaultfd_group_;
  std::string refusal_;
  /// By user. Any user can make the node log, so that happens at most once a second.
  std::map<uid_t, Time> next_log_;
  Timer reap_;
};

Listener::Hooks Pager::Lobby::hooks_for(Way way) {
  const auto accepted = [this, way](ClientSocket socket, const ucred& peer) {
    admit(std::move(socket), peer, way);
  };
  const auto has_clients = [this] {
    return !jobs_.empty() || !visitors_.empty() || !reads_.peers().empty() ||
           preloads_.has_clients();
  };
  return {accepted, has_clients};
}

void Pager::Lobby::admit(ClientSocket socket, const ucred& peer, Way way) {
  DescriptorBudget::Ticket ticket = node_.descriptors.take_for_connection(peer.uid);
  if (!ticket) {
    send_parcel(socket.get(), kNodeIsFull, kTooManyProcesses);
    return;
  }
  auto channel = std::make_unique<Channel>(node_.loop, node_.blocking, std::move(socket), peer,
                                           std::move(ticket));
  channel->set_handler([this, way, key = channel.get()](Parcel* parcel) {
    std::unique_ptr<Channel>& visitor = visitors_.at(key);
    if (parcel != nullptr) on_message(visitor, *parcel, way);
    if (parcel == nullptr || !visitor || !has_sequel(parcel->message.kind) ||
        visitor->has_unsent()) {
      visitors_.erase(key);
    }
  });
  visitors_.emplace(channel.get(), std::move(channel));
}

void Pager::Lobby::reap() {
  for (const job::Token& token : std::exchange(over_, {})) {
    const auto job = jobs_.extract(token);
    reads_.peers().forget_job(token);
    if (job && job.mapped()->facts().has_overflowed)
      accounts_.finished(job.mapped()->facts(), facts(), node_.loop.timers().now());
  }
}

std::vector<JobFacts> Pager::Lobby::facts() const {
  std::vector<JobFacts> all;
  all.reserve(jobs_.size());
  for (const auto& [token, job] : jobs_) all.push_back(job->facts());
  return all;
}

void Pager::Lobby::admit_job(std::unique_ptr<Channel>& channel, Parcel& parcel, bool is_full) {
  if (!refusal_.empty()) return channel->refuse(refusal_);
  // Only a job's token gets a process the device that makes userfaultfds.
  if (userfaultfd_group_ && !is_root_or_in(*userfaultfd_group_, Rights::of_peer(channel->fd()))) {
    return channel->refuse(
        fmt::format("only members of group {} may use the agent on this node (userfaultfd_group): "
                    "see pagelend run --swap",
                    *userfaultfd_group_));
  }
  if (is_full) return channel->send(kNodeIsFull, kTooManyProcesses);
  start_job(std::move(channel), parcel);
}

void Pager::Lobby::on_message(std::unique_ptr<Channel>& channel, Parcel& parcel, Way way) {
  const job::Message& message = parcel.message;
  const auto found = jobs_.find(message.token);
  if (way == Way::passage) {
    if (message.kind == Kind::start || message.kind == Kind::preload)
      return channel->refuse("this socket serves only the processes of running jobs");
    if (found == jobs_.end()) return turn_away(*channel, message, "its job is over");
  }
  const bool is_full = !node_.descriptors.has_room(channel->peer().uid, 0);
  if (message.kind == Kind::start) return admit_job(channel, parcel, is_full);
  if (message.kind == Kind::preload) return preloads_.add(std::move(channel), parcel);
  if (message.kind == Kind::show_seal || message.kind == Kind::show_file)
    return reads_.show(*channel, parcel);
  if (message.kind == Kind::want_reads && message.token == job::Token{})
    return reads_.peers().add(channel, {Rights::of_peer(channel->fd())}, {});
  if (found == jobs_.end()) return turn_away(*channel, message, "its job is over");
  Job& job = *found->second;
  // A note is all that tells of a program without the agent.
  if (message.kind == Kind::want_device || message.kind == Kind::note)
    note_cgroup(job, allocations_.origin_of(channel->peer()).cgroups);
  switch (message.kind) {
    case Kind::want_reads:
      return reads_.peers().add(channel, {Rights::of_peer(channel->fd()), job.runner()},
                                message.token);
    case Kind::want_device:
      if (message.number == job::kNewProgram) reads_.peers().forget_process(channel->peer().pid);
      if (!parcel.text.empty() && !(job.facts().slurm_id + '.').starts_with(parcel.text + '.'))
        return turn_away(*channel, message, "its job is another Slurm job's");
      if (job.has_memory_kill())
        return channel->send({.kind = Kind::accepted, .number = job::kHasMemoryKill}, {},
                             node_.device.get());
      return channel->send({.kind = Kind::accepted,
                            .process = job.terms().has_own_indexes,
                            .number = job.is_squeezed() ? job::kAttachAtOnce : 0},
                           {}, node_.device.get());
    case Kind::join:
    case Kind::join_raw:
      if (!pager::is_userfaultfd(parcel.fd.get()))
        return channel->refuse("no userfaultfd reached the node");
      return job.join(channel, std::move(parcel.fd),
                      {message.number, message.kind == Kind::join_raw});
    case Kind::claim:
      if (is_full) job.fail("it has too many processes for its node");
      return job.claim(channel, message.process);
    case Kind::offer_seal:
      return job.offer_seal(message.process, parcel.fd);
    case Kind::offer_file:
      return job.offer_file(std::move(channel), message.process, std::move(parcel.fd),
                            message.number, parcel.text);
    case Kind::want_image:
      return job.send_image(*channel, message.process, message.number);
    case Kind::note:
      return job.note(parcel.text);
    case Kind::unseen_reads:
      job.note_unseen_reads();
      return channel->send({.kind = Kind::accepted});
    case Kind::end_job:
      return job.fail(parcel.text);
    default:
      return channel->refuse("the node does not know this request");
  }
}

void Pager::Lobby::turn_away(Channel& channel, const job::Message& message, const char* reason) {
  const ucred& peer = channel.peer();
  const Time now = node_.loop.timers().now();
  if (message.kind == Kind::want_device && message.number == job::kNewProgram &&
      now >= next_log_[peer.uid]) {
    next_log_[peer.uid] = now + 1s;
    spdlog::warn("process {} of user {} is not paged: by its environment, {}", peer.pid, peer.uid,
                 reason);
  }
  channel.refuse(reason);
}

Job* Pager::Lobby::job_around(const ucred& process) const {
  constexpr int kMaxGenerations = 64;
  std::map<pid_t, Job*> by_keeper;
  for (const auto& [token, job] : jobs_) by_keeper[job->keeper()] = job.get();
  pid_t pid = by_keeper.empty() ? 0 : process.pid;
  for (int generation = 0; generation < kMaxGenerations && pid > 1; ++generation) {
    const auto found = by_keeper.find(pid);
    if (found != by_keeper.end() && found->second->facts().uid == process.uid) return found->second;
    pid = parent_of(pid);
  }
  return nullptr;
}

void Pager::Lobby::start_job(std::unique_ptr<Channel> runner, const Parcel& request) {
  kept::Job start{.descriptors = {-1},
                  .protocol = job::kProtocolVersion,
                  .cap_bytes = request.message.number,
                  .step_bytes = request.message.process};
  must(getrandom(&start.token, sizeof start.token, 0), "getrandom");
  std::string_view rest = request.text;
  std::string description(take_part(rest).substr(0, kMaxDescriptionBytes));
  const std::string_view rules = take_part(rest);
  kept::Terms terms{};
  if (rest.size() == sizeof terms) std::memcpy(&terms, rest.data(), sizeof terms);
  const uint64_t has_own_indexes = terms.has_own_indexes;
  // Whatever its variables say, it is part of the Slurm job whose step or task has started it.
  if (const auto step = pager::step_around(runner->peer().pid)) {
    description.replace(0, description.find('\n'), step->name);
    terms = pager::terms_in(*step, terms);
  } else if (Job* outer = job_around(runner->peer());
             outer != nullptr && !outer->facts().slurm_id.empty()) {
    const std::string& id = outer->facts().slurm_id;
    description.replace(0, description.find('\n'),
                        id.find('.') == std::string::npos ? id + '.' : id);
    terms.borrow_bytes = std::exchange(terms, outer->terms()).borrow_bytes;
  }
  terms.has_own_indexes = has_own_indexes;
  description.resize(std::min(description.size(), kMaxDescriptionBytes));
  add_job(std::move(runner), start, terms, description, rules, {});
}

Job& Pager::Lobby::add_job(std::unique_ptr<Channel> runner, const kept::Job& start,
                           const kept::Terms& terms, std::string_view description,
                           std::string_view rules,
                           const std::optional<kept::Estate::Node>& earlier) {
  const job::Token token{start.token[0], start.token[1]};
  const std::string step(description.substr(0, description.find('\n')));
  pager::Allocations::Origin origin = allocations_.origin_of(runner->peer());
  origin.is_inherited = earlier.has_value();
  std::vector<kept::Found<kept::Cgroup>> cgroups;
  if (earlier) cgroups = earlier->all<kept::Cgroup>();
  if (!cgroups.empty()) origin.cgroups = cgroups_of(cgroups.front());
  auto caps = allocations_.around(origin, step, start.step_bytes, terms.slurm_job_bytes);
  if (start.cap_bytes != 0) {
    caps.push_back(std::make_shared<pager::Allocation>(
        node_.loop.timers(), std::max(start.cap_bytes / kPageBytes, kMinCapPages)));
  }
  const auto over = [this, token] {
    over_.push_back(token);
    reap_.soon();
  };
  auto job = std::make_unique<Job>(node_, std::move(runner), start, description, rules,
                                   std::move(caps), over, earlier);
  job->keep_cgroups(origin.cgroups, cgroups);
  job->keep_terms(terms, allocations_.allowance_for(origin.user, step, terms));
  return *jobs_.emplace(token, std::move(job)).first->second;
}

// An image that one job lets go of would be emptied, so all are kept until the last job is back.
void Pager::Lobby::inherit(const kept::Estate& earlier, const TakenOver& taken_over) {
  std::map<kept::Id, std::shared_ptr<pager::Image>> images;
  const Job::Heir heir{.adopt =
                           [this](Fd connection) {
                             const ucred peer = peer_of(connection.get());
                             return std::make_unique<Channel>(
                                 node_.loop, node_.blocking,
                                 job_socket_.listener.adopt(std::move(connection)), peer,
                                 node_.descriptors.overdraw(peer.uid, 1));
                           },
                       .image =
                           [&](kept::Id id) {
                             std::shared_ptr<pager::Image>& image = images[id];
                             if (!image)
                               image = node_.images.inherit(earlier.find<kept::Image>(id));
                             return image;
                           }};
  for (const auto& job : earlier.root().all<kept::Job>()) {
    if (inherit_job(job, heir)) taken_over(job.id());
  }
  for (const auto& [token, job] : jobs_) job->reserve_inherited();
  reads_.peers().inherit(earlier,
                         [this](const job::Token& token) { return jobs_.contains(token); });
}

bool Pager::Lobby::inherit_job(const kept::Found<kept::Job>& earlier, const Job::Heir& heir) {
  Job* job = nullptr;
  std::optional<pager::KeptJob> left;
  try {
    left.emplace(earlier, std::bind_front(&kept::Estate::descriptor, &earlier.estate()));
    if (earlier->protocol != job::kProtocolVersion)
      throw std::runtime_error("its agent is of a release that this one cannot serve");
    kept::Job start = *earlier;
    start.descriptors = {-1};
    ++start.takeovers;
    const auto terms = earlier.newest<kept::Terms>();
    job = &add_job(heir.adopt(inherit_descriptor(earlier, earlier->descriptors[0])), start,
                   terms ? **terms : kept::Terms{}, earlier.text(), {}, earlier);
    job->inherit(earlier, heir);
    return true;
  } catch (const std::runtime_error& error) {
    const std::string reason = fmt::format(
        "its node's daemon has stopped, and the next one cannot take it over: {}", error.what());
    if (left) left->release_if_finished();
    if (job != nullptr) {
      job->fail(reason);
    } else {
      spdlog::warn("ended a job: {:?}", reason);
      if (left) left->refuse(reason);
    }
    if (left) left->end();
    return false;
  }
}

Pager::Pager(EventLoop& loop, Cache& cache, FileDisk& disk, SealOpener& seals,
             const std::filesystem::path& run_dir, const kept::Estate* earlier)
    : lobby_(std::make_unique<Lobby>(loop, cache, disk, seals, run_dir, earlier)) {}

void Pager::inherit(const kept::Estate& earlier, const TakenOver& taken_over) {
  lobby_->inherit(earlier, taken_over);
}

void Pager::set_full_disk_wait(Duration wait) { lobby_->rivals().full_disk_wait = wait; }

void Pager::set_default_borrow(uint64_t bytes) {
  lobby_->allocations().default_borrow_pages = bytes / kPageBytes;
}

void Pager::set_max_borrow(uint64_t bytes) {
  lobby_->allocations().max_borrow_pages = bytes / kPageBytes;
}

void Pager::set_link_speed(double bits_a_second) { lobby_->set_link_speed(bits_a_second); }

void Pager::set_shard_ports(ShardPorts& ports) { lobby_->set_shard_ports(ports); }

void Pager::set_lift_cgroups(std::vector<std::string> names) {
  lobby_->allocations().lift_cgroups = std::move(names);
}

void Pager::refuse_jobs(std::string reason) { lobby_->refuse_jobs(std::move(reason)); }

void Pager::set_userfaultfd_group(gid_t group) { lobby_->set_userfaultfd_group(group); }

Pager::~Pager() = default;

void Pager::save_histories() {
  for (const auto& [token, job] : lobby_->jobs()) job->save_history();
}

const PagerCounters& Pager::counters() const { return lobby_->counters(); }

std::vector<JobFacts> Pager::jobs() { return lobby_->facts(); }

std::vector<Account> Pager::accounts() { return lobby_->accounts(); }

}  // namespace pagelend
