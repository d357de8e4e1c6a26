#include "swap/jobs.h"

#include "admin/client.h"
#include "heap/limits/allocations.h"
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

std::vector<pid_t> ancestors_of(const Caller& caller) {
  std::vector<pid_t> ancestors;
  for (pid_t pid = stat_of(caller.pid).parent;
       ancestors.size() < kCompanions && belongs_to(pid, caller.uid); pid = stat_of(pid).parent) {
    ancestors.push_back(pid);
  }
  return ancestors;
}

}  // namespace

Jobs::Jobs(Timers& timers, NodeFacts node, const Device& device, Fence& fence)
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
  const Job::Terms terms{caller.uid, ancestors_of(caller), cap_bytes != 0 ? cap_bytes : UINT64_MAX,
                         request.value("step_bytes", UINT64_MAX), request.value("description", "")};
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
  jobs_.emplace(name,
                Entry{Job(terms, placement_.place(caller, terms.companions), device_.counters())});
  patrol();
  balance();
}

const Job* Jobs::job_of(pid_t process) const {
  const fs::path inner = cgroup_of(process).path;
  for (const auto& [name, entry] : jobs_) {
    const JobCgroup* cgroup = entry.job.cgroup();
    if (cgroup != nullptr && cgroup->is_own() && lies_within(inner, cgroup->path())) {
      return &entry.job;
    }
  }
  return nullptr;
}

Json Jobs::report(const Json& request, const Caller& caller) {
  const auto found = jobs_.find({caller.uid, request.at("name")});
  if (found == jobs_.end()) {
    const Job* outer = job_of(caller.pid);
    return outer != nullptr ? outer->report(device_.counters()) : Json::object();
  }
  Job& job = found->second.job;
  job.look_for_escapes();
  job.look(timers_.now(), device_);
  found->second.reported = true;
  return job.report(device_.counters());
}

size_t Jobs::running() const {
  return static_cast<size_t>(
      std::ranges::count_if(jobs_, [](auto& each) { return each.second.job.cgroup() != nullptr; }));
}

void Jobs::end_all(const std::string& reason) {
  if (closed_for_.empty()) closed_for_ = reason;
  end_running(reason);
}

void Jobs::end_running(const std::string& reason) {
  for (auto& [name, entry] : jobs_) entry.job.end(reason);
}

void Jobs::balance() {
  const Time now = timers_.now();
  std::vector<Job*> running;
  uint64_t used = 0;
  for (auto& [name, entry] : jobs_) {
    Job& job = entry.job;
    job.look(now, device_);
    if (job.cgroup() == nullptr && !std::exchange(entry.logged, true)) {
      job.facts(device_.counters()).log_as_finished(job.failure());
      patrol_.soon();
    }
    if (job.cgroup() == nullptr) continue;
    running.push_back(&job);
    used += job.used();
  }
  charge_node(used > 0 ? used + transit_bytes(node_.memory_bytes) / 2 : 0, running.size());
  if (device_.failure().empty()) share_out(running);

  std::erase_if(jobs_, [now](const auto& each) {
    const auto& [job, reported, logged] = each.second;
    return job.cgroup() == nullptr && (reported || now - job.last_seen() > kKeepReport);
  });
  if (!jobs_.empty()) balance_.start_at(Time::clock::now() + kBalanceInterval);
}

// The node and each allocation are divided among their jobs, and a job gets its least part.
void Jobs::share_out(const std::vector<Job*>& running) const {
  struct Pool {
    uint64_t bytes = 0;
    std::vector<Job*> jobs;
  };
  const uint64_t node = node_.memory_bytes - transit_bytes(node_.memory_bytes);
  std::map<std::string, Pool> pools{{"", {node - std::min(node, others_bytes_), running}}};
  for (Job* job : running) {
    for (const auto& [name, limit] : job->allocations()) {
      pools[name].bytes = pager::usable_bytes(limit);
      pools[name].jobs.push_back(job);
    }
  }
  std::map<Job*, uint64_t> least;
  for (const auto& [name, pool] : pools) {
    std::vector<Demand> demands;
    demands.reserve(pool.jobs.size());
    for (const Job* job : pool.jobs) demands.push_back({job->used(), job->share()});
    for (size_t i = 0; const uint64_t share : shares_of(pool.bytes, demands)) {
      uint64_t& so_far = least.try_emplace(pool.jobs[i++], share).first->second;
      so_far = std::min(so_far, share);
    }
  }
  for (const auto& [job, share] : least) job->hold_to(share);
}

// A daemon that is down has nothing to give up, and its successor is told at the next turn.
void Jobs::charge_node(uint64_t bytes, size_t jobs) {
  const Json use{{"bytes", bytes}, {"jobs", jobs}};
  const Json answer =
      admin_call_all({{node_.run_dir, kChargeVerb, use}}, kBalanceInterval)[0].result;
  if (!answer.is_object()) return;
  others_bytes_ = answer.value("others_bytes", uint64_t{0});
  node_.memory_bytes = answer.value("memory_bytes", node_.memory_bytes);
}

void Jobs::list_jobs() {
  constexpr size_t kMostListed = 256;  // More might not fit in one request.
  Json jobs = Json::array();
  for (auto& [name, entry] : jobs_) {
    if (entry.job.cgroup() != nullptr && jobs.size() < kMostListed) {
      jobs.push_back(entry.job.facts(device_.counters()));
    }
  }
  admin_call_all({{node_.run_dir, kJobsVerb, {{"jobs", jobs}}}}, kBalanceInterval);
}

void Jobs::patrol() {
  std::set<fs::path> cgroups;
  for (auto& [name, entry] : jobs_) {
    const JobCgroup* cgroup = entry.job.cgroup();
    if (cgroup == nullptr) continue;
    entry.job.read_allocations();
    cgroups.insert(cgroup->path());
    entry.job.look_for_escapes();
  }
  fence_.enclose(cgroups);
  list_jobs();
  patrol_.start_in(kPatrolInterval);
}

}  // namespace pagelend::swap
