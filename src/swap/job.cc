#include "swap/job.h"

#include <fmt/core.h>
#include <sys/sysinfo.h>

#include "os/descendants.h"
#include "swap/cgroup_files.h"

namespace pagelend::swap {
namespace {

/// With less, a program's code and its next few pages chase each other out.
constexpr uint64_t kMinLimitBytes = uint64_t{4} << 20U;
/// Lowering a limit waits for the swapping, and other jobs wait for us.
constexpr uint64_t kMaxCutBytes = uint64_t{32} << 20U;
/// The kernel would slow a job that it cannot bring within its limit ever further, for ever.
constexpr Duration kMaxStall = 20s;
constexpr size_t kMaxEscapes = 16;

// The device is the machine's only one.
bool is_swap_full() {
  constexpr uint64_t kLeastRoomBytes = uint64_t{1} << 20U;
  struct sysinfo machine = {};
  sysinfo(&machine);
  return machine.freeswap * machine.mem_unit < kLeastRoomBytes;
}

Json waits_since(const WaitHistogram& before, const WaitHistogram& now) {
  Json buckets = Json::array();
  uint64_t count = 0;
  for (size_t bucket = 0; bucket < WaitHistogram::kBuckets; ++bucket) {
    const uint64_t waits = now.buckets()[bucket] - before.buckets()[bucket];
    if (waits > 0) buckets.push_back({WaitHistogram::end_of(bucket) / 1us, waits});
    count += waits;
  }
  const auto quantile = [&](double fraction) {
    double left = fraction * static_cast<double>(count);
    for (const Json& bucket : buckets) {
      left -= bucket[1].get<double>();
      if (left <= 0) return bucket[0];
    }
    return Json(0);
  };
  return {{"wait_histogram_us", buckets},
          {"wait_us",
           {{"count", count},
            {"total", (now.sum() - before.sum()) / 1us},
            {"p50", quantile(0.5)},
            {"p99", quantile(0.99)},
            {"p999", quantile(0.999)},
            {"max", quantile(1)}}}};
}

}  // namespace

Job::Job(Terms terms, std::unique_ptr<JobCgroup> cgroup, const ServerCounters& device)
    : terms_(std::move(terms)),
      cgroup_(std::move(cgroup)),
      keeper_(open_process(terms_.companions.back())),
      device_at_start_(device) {
  facts_ = {.pid = stat_of(terms_.companions.back()).parent, .uid = terms_.user, .way = "swap"};
  facts_.describe(terms_.description);
}

void Job::look(Time now, const Device& device) {
  if (!cgroup_) return;
  last_seen_ = now;
  if (failure_.empty() && cgroup_->killed_for_memory() > 0) {
    failure_ = "the kernel killed one of its processes for lack of memory";
  }
  if (cgroup_->is_over()) {
    // It may have ended because a page could not be read, and with any status.
    if (failure_.empty()) failure_ = device.failure_for_jobs();
    return cgroup_.reset();
  }
  // Whoever has killed all in the starter's cgroup has missed the job's own.
  if (!failure_.empty() || has_exited(keeper_)) cgroup_->kill();
  charged_ = cgroup_->charged();
  needed_ = cgroup_->needed();
  major_faults_ = cgroup_->major_faults();
  const uint64_t swapped = cgroup_->swapped();
  // On a full device, a page that a thread reads back only makes way for another.
  const bool has_swapped = std::exchange(swapped_, swapped) != swapped && !is_swap_full();
  if (has_swapped || charged_ <= limit_ || cgroup_->has_common_room()) last_progress_ = now;
  if (now - last_progress_ > kMaxStall) {
    end("it is over its share, and no more of it can be swapped out: its memory is locked, the "
        "swap device is full, or its cgroup may not swap");
  }
  peak_needed_ = std::max(peak_needed_, needed_);
  peak_swapped_ = std::max(peak_swapped_, swapped_);
  peak_touched_ = std::max(peak_touched_, needed_ + swapped_);
}

void Job::hold_to(uint64_t share) {
  // A job that is held to its own cap must not look as if it wanted more.
  share_ = share;
  share = std::max(std::min(share, terms_.cap_bytes), kMinLimitBytes);
  peak_limit_ = std::max(peak_limit_, share);
  const uint64_t next_cut = std::min(limit_, charged_ - std::min(charged_, kMaxCutBytes));
  const uint64_t limit = std::max(share, next_cut);
  if (limit != limit_ || charged_ > limit) cgroup_->set_limit(limit);
  limit_ = limit;
}

void Job::read_allocations() {
  allocations_.clear();
  MemoryCgroup cgroup = cgroup_->cgroup();
  if (cgroup_->is_own()) cgroup.path = cgroup.path.parent_path();
  for (; access((cgroup.path / "cgroup.procs").c_str(), F_OK) == 0;
       cgroup.path = cgroup.path.parent_path()) {
    allocations_[cgroup.path] = cgroup.limit();
  }
  const std::string step = terms_.description.substr(0, terms_.description.find('\n'));
  const std::string name = step.empty() ? std::to_string(terms_.companions.back()) : step;
  allocations_[fmt::format("{} {}", terms_.user, name)] = terms_.step_bytes;
  std::erase_if(allocations_, [installed = MachineMemory().installed()](const auto& each) {
    return each.second >= installed;
  });
}

void Job::look_for_escapes() {
  if (!cgroup_ || has_exited(keeper_)) return;
  for (const pid_t process : descendants_of(terms_.companions.back())) {
    if (std::ranges::count(terms_.companions, process) > 0) continue;
    if (lies_within(cgroup_of(process).path, cgroup_->path())) continue;
    // Under cgroup v1 a process that is exiting is shown at the root.
    if (stat_of(process).is_exiting() || escaped_.size() == kMaxEscapes) continue;
    escaped_.insert(read_word(fmt::format("/proc/{}/comm", process)));
  }
}

void Job::end(const std::string& reason) {
  if (!cgroup_) return;
  if (failure_.empty()) failure_ = reason;
  cgroup_->kill();
}

Json Job::report(const ServerCounters& device) const {
  const ServerCounters& start = device_at_start_;
  Json report = waits_since(start.waits, device.waits);
  report["faults"] = {{"local", device.local - start.local},
                      {"remote", device.remote - start.remote},
                      {"disk", device.disk - start.disk}};
  report["limit_bytes"] = peak_limit_;
  report["peak_resident_bytes"] = peak_needed_;
  report["peak_swapped_bytes"] = peak_swapped_;
  report["peak_touched_bytes"] = peak_touched_;
  report["first_reads"] = 0;
  report["lost_pages"] = device.lost - start.lost;
  report["escaped"] = escaped_;
  report["error"] = failure_;
  return report;
}

JobFacts Job::facts(const ServerCounters& device) {
  const ServerCounters& start = device_at_start_;
  const auto reads = static_cast<double>(device.waits.count() - start.waits.count());
  const double part = reads > 0 ? std::min(1.0, static_cast<double>(major_faults_) / reads) : 0;
  const auto part_of = [part](uint64_t all) {
    return static_cast<uint64_t>(part * static_cast<double>(all));
  };
  facts_.wall_us = (std::max(last_seen_, started_) - started_) / 1us;
  if (cgroup_) facts_.cpu_us = cpu_.total(cgroup_->processes()) / 1us;
  facts_.wait_us = part_of((device.waits.sum() - start.waits.sum()) / 1us);
  facts_.resident_bytes = needed_;
  facts_.touched_bytes = needed_ + swapped_;
  facts_.lent_bytes = swapped_;
  facts_.peak_bytes = std::max(facts_.peak_bytes, facts_.touched_bytes);
  facts_.borrowed_bytes = std::max(facts_.borrowed_bytes, facts_.lent_bytes);
  facts_.remote_faults = part_of(device.remote - start.remote);
  facts_.disk_faults = part_of(device.disk - start.disk);
  const auto waited = static_cast<double>(facts_.wait_us);
  const double share = waited / std::max(waited + static_cast<double>(facts_.cpu_us), 1.0);
  facts_.lost_us =
      std::min(facts_.wait_us, static_cast<uint64_t>(share * static_cast<double>(facts_.wall_us)));
  // The kernel hides which of its waits were for the disk.
  const bool reads_slowly = facts_.disk_faults > 0 && waited > part * reads * (kSlowRead / 1us);
  facts_.bound_by = what_binds({.lost = facts_.waiting_share(),
                                .waiting = waited,
                                .waiting_for_disk = reads_slowly ? waited : 0,
                                .shortage = Bound::idle_memory});
  return facts_;
}

}  // namespace pagelend::swap
