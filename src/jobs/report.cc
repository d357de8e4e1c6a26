#include "jobs/report.h"

#include <nlohmann/json.hpp>

namespace pagelend::pager {
namespace {

nlohmann::json summary_of(const WaitHistogram& waits) {
  return {{"count", waits.count()},
          {"total", waits.sum() / 1us},
          {"p50", waits.quantile(0.5) / 1us},
          {"p99", waits.quantile(0.99) / 1us},
          {"p999", waits.quantile(0.999) / 1us},
          {"max", waits.max() / 1us}};
}

nlohmann::json buckets_of(const WaitHistogram& waits) {
  nlohmann::json buckets = nlohmann::json::array();
  for (size_t bucket = 0; bucket < WaitHistogram::kBuckets; ++bucket) {
    const uint64_t count = waits.buckets()[bucket];
    if (count > 0) buckets.push_back({WaitHistogram::end_of(bucket) / 1us, count});
  }
  return buckets;
}

}  // namespace

nlohmann::json report_of(const JobParts& job, const kept::History::Peaks& peaks) {
  const PagingCounters& counters = job.status.counters();
  const auto foreseen = static_cast<double>(counters.prefetched + job.run_ahead.lines);
  const auto fetched = static_cast<double>(counters.remote + counters.disk);
  const size_t may_borrow = job.allowance.lowest_limit();
  return {
      {"faults", {{"local", counters.local}, {"remote", counters.remote}, {"disk", counters.disk}}},
      {"prefetched", counters.prefetched},
      {"by_shards", counters.by_shards},
      {"first_reads", counters.first_reads},
      {"run_ahead",
       {{"runs", job.run_ahead.runs},
        {"prefetched", job.run_ahead.prefetched},
        {"followed", job.run_ahead.followed},
        {"foreseen_share", std::min(foreseen / std::max(fetched, 1.0), 1.0)},
        {"audits", job.run_ahead.audits},
        {"runners", job.run_ahead.runners},
        {"runner_faults", job.run_ahead.runner_faults},
        {"audits_right", job.run_ahead.audits_right},
        {"held_us", job.run_ahead.held_us},
        {"scout_us", job.run_ahead.scout_time / 1us}}},
      {"lines",
       {{"fetched", counters.lines},
        {"foreseen", job.run_ahead.lines},
        {"written", 0},
        {"by_thread", counters.lines_by_thread},
        {"awaited", counters.lines_awaited},
        {"looked_ahead", 0},
        {"patched_loads", counters.patched_loads}}},
      {"write_faults", counters.write_faults},
      {"evictions",
       {{"clean", counters.evicted_clean},
        {"dirty", counters.evicted_dirty},
        {"zero", counters.evicted_zero}}},
      {"wait_us", summary_of(counters.waits)},
      {"wait_histogram_us", buckets_of(counters.waits)},
      {"wait_before_disk_us", summary_of(counters.waits_before_disk)},
      {"limit_bytes", peaks.limit_pages * kPageBytes},
      {"peak_resident_bytes", peaks.resident_pages * kPageBytes},
      {"peak_touched_bytes", peaks.touched_pages * kPageBytes},
      {"peak_excess_bytes", peaks.excess_pages * kPageBytes},
      {"peak_unpaged_bytes", peaks.unpaged_bytes},
      {"peak_borrowed_bytes", job.allowance.peak * kPageBytes},
      {"borrow_limit_bytes", may_borrow == Allowance::kUnlimited
                                 ? nlohmann::json()
                                 : nlohmann::json(may_borrow * kPageBytes)},
      {"programs", job.programs.report()},
      {"advice", job.programs.advice()},
      {"notes", job.status.notes()},
  };
}

}  // namespace pagelend::pager
