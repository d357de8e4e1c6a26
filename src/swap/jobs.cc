#include "swap/jobs.h"

#include "admin/client.h"
#include "os/processes.h"
#include "swap/cgroup_files.h"
#include "swap/protocol.h"
#include "swap/shares.h"

namespace pagelend::swap {
namespace {

namespace fs = std::filesystem;

/// A job that outgrows its share swaps needlessly for this long.
constexpr Duration kBalanceInterval = 50ms;
/// A new cgroup can swap for this long, and only if the machine runs out of memory meanwhile.
constexpr Duration kPatrolInterval = 1s;
/// For the report of a job whose `pagelend run` has been killed or stopped.
constexpr Duration kKeepReport = 5s;
constexpr size_t kMaxNameBytes = 64;

std::vector<pid_t> ancestors_of(const Caller& caller, size_t most) {
  std::vector<pid_t> ancestors;
  for (pid_t pid = stat_of(caller.pid).parent;
       ancestors.size() < most && belongs_to(pid, caller.uid); pid = stat_of(pid).parent) {
    ancestors.push_back(pid);
  }
  return ancestors;
}

}  // namespace

Jobs::Jobs(Timers& timers, NodeFacts node, const ServerCounters& device, const Fence& fence)
    : timers_(timers),
      node_(std::move(node)),
      device_(device),
      fence_(fence),
      balance_(timers, [this] { balance(); }),
      patrol_(timers, [this] { patrol(); }) {
  patrol();
}

void Jobs::enter(const Json& request, const Caller& caller) {
  if (!closed_for_.empty()) throw std::runtime_error(closed_for_);
  const Name name{caller.uid, request.at("name")};
  const uint64_t cap_bytes = request.at("cap_bytes");
  const Job::Terms terms{caller.uid, ancestors_of(caller, request.at("companions")),
                         cap_bytes != 0 ? cap_bytes : UINT64_MAX, request.value("description", "")};
  if (name.second.size() > kMaxNameBytes || jobs_.contains(name)) {
    throw std::runtime_error("the job's name is too long, or taken");
  }
  const auto of_user =
      std::ranges::count(jobs_, caller.uid, [](auto& job) { return job.first.first; });
  if (jobs_.size() >= kMaxJobs || std::cmp_greater_equal(of_user, kMaxJobsOfUser)) {
    throw std::runtime_error(fmt::format("a node swaps for at most {} jobs, and {} of a user",
                                         kMaxJobs, kMaxJobsOfUser));
  }
  // A job that another job starts is a part of that.
  if (job_of(caller.pid) != nullptr) return;
  std::unique_ptr<JobCgroup> cgroup = make_cgroup(cgroup_of(caller.pid));
  if (!belongs_to(caller.pid, caller.uid)) throw std::runtime_error("the caller has gone");
  cgroup->add(caller.pid);
  jobs_.emplace(name, Entry{Job(terms, std::move(cgroup), device_)});
  patrol();
  balance();
}

const Job* Jobs::job_of(pid_t process) const {
  const fs::path inner = cgroup_of(process).path;
  for (const auto& [name, entry] : jobs_) {
    const JobCgroup* cgroup = entry.job.cgroup();
    if (cgroup != nullptr && lies_within(inner, cgroup->path())) return &entry.job;
  }
  return nullptr;
}

std::unique_ptr<JobCgroup> Jobs::make_cgroup(MemoryCgroup starters) {
  starters.path = Nest::path_for(starters.path);
  std::erase_if(nests_, [](const auto& each) { return each.second.expired(); });
  std::shared_ptr<Nest> nest = nests_[starters.path].lock();
  if (!nest) nests_[starters.path] = nest = std::make_shared<Nest>(starters);
  return std::make_unique<JobCgroup>(
      nest, fmt::format("{}{}-{}", kJobCgroupPrefix, getpid(), ++started_));
}

Json Jobs::report(const Json& request, const Caller& caller) {
  const auto found = jobs_.find({caller.uid, request.at("name")});
  if (found == jobs_.end()) {
    const Job* outer = job_of(caller.pid);
    return outer != nullptr ? outer->report(device_) : Json::object();
  }
  Job& job = found->second.job;
  job.look_for_escapes();
  job.look(timers_.now());
  found->second.reported = true;
  return job.report(device_);
}

size_t Jobs::running() const {
  return static_cast<size_t>(
      std::ranges::count_if(jobs_, [](auto& each) { return each.second.job.cgroup() != nullptr; }));
}

void Jobs::end_all(const std::string& reason) {
  if (closed_for_.empty()) closed_for_ = reason;
  for (auto& [name, entry] : jobs_) entry.job.end(reason);
}

void Jobs::balance() {
  const Time now = timers_.now();
  const uint64_t transit = transit_bytes(node_.memory_bytes);
  std::vector<Job*> running;
  std::vector<Demand> demands;
  uint64_t used = 0;
  for (auto& [name, entry] : jobs_) {
    Job& job = entry.job;
    job.look(now);
    if (job.cgroup() == nullptr && !std::exchange(entry.logged, true)) {
      job.facts(device_).log_as_finished(job.failure());
      patrol_.soon();
    }
    if (job.cgroup() == nullptr) continue;
    running.push_back(&job);
    demands.push_back({job.used(), job.share()});
    used += job.used();
  }
  charge_node(used > 0 ? used + transit / 2 : 0);
  const std::vector<uint64_t> shares = shares_of(node_.memory_bytes - transit, demands);
  for (size_t i = 0; i < running.size(); ++i) running[i]->hold_to(shares[i]);

  std::erase_if(jobs_, [now](const auto& each) {
    const auto& [job, reported, logged] = each.second;
    return job.cgroup() == nullptr && (reported || now - job.last_seen() > kKeepReport);
  });
  if (!jobs_.empty()) balance_.start_at(Time::clock::now() + kBalanceInterval);
}

// A daemon that is down has nothing to give up, and its successor is told at the next turn.
void Jobs::charge_node(uint64_t bytes) const {
  const Json use{{"bytes", bytes}};
  admin_call_all({{node_.run_dir, kChargeVerb, use}}, kBalanceInterval);
}

void Jobs::list_jobs() {
  constexpr size_t kMostListed = 256;  // More might not fit in one request.
  Json jobs = Json::array();
  for (auto& [name, entry] : jobs_) {
    if (entry.job.cgroup() != nullptr && jobs.size() < kMostListed) {
      jobs.push_back(entry.job.facts(device_));
    }
  }
  admin_call_all({{node_.run_dir, kJobsVerb, {{"jobs", jobs}}}}, kBalanceInterval);
}

void Jobs::patrol() {
  std::set<fs::path> cgroups;
  for (auto& [name, entry] : jobs_) {
    const JobCgroup* cgroup = entry.job.cgroup();
    if (cgroup == nullptr) continue;
    cgroup->nest().prepare();
    cgroups.insert(cgroup->path());
    entry.job.look_for_escapes();
  }
  fence_.enclose(cgroups);
  list_jobs();
  patrol_.start_in(kPatrolInterval);
}

}  // namespace pagelend::swap
