#include "monitor/history.h"

#include <fmt/core.h>

#include <numeric>

#include "admin/job_facts.h"
#include "status/job_list.h"
#include "status/totals.h"
#include "status/waits.h"

namespace pagelend {
namespace {

/// The upper bound of the bucket that holds the quantile, or null if nobody waited.
Json quantile_us(const std::vector<double>& counts, double quantile) {
  double rank = quantile * std::reduce(counts.begin(), counts.end());
  if (rank <= 0) return nullptr;
  for (size_t bucket = 0; bucket < kWaitBoundsUs.size(); ++bucket) {
    rank -= counts[bucket];
    if (rank <= 0) return kWaitBoundsUs.at(bucket);
  }
  return kWaitBoundsUs.back();
}

Json sample_between(const Json& before, const Json& after, Duration elapsed) {
  std::vector<double> waits;
  for (size_t bucket = 0; bucket <= kWaitBoundsUs.size(); ++bucket) {
    waits.push_back(total_growth(before, after, fmt::format("/waits/counts/{}", bucket)));
  }
  const auto rate = [&](const char* counter) {
    return total_growth(before, after, counter) / (elapsed / 1.0s);
  };
  return {{"time_s", std::chrono::system_clock::now().time_since_epoch() / 1s},
          {"epoch", after.at("epoch")},
          {"coordinator", after.at("coordinator")},
          {"remote", rate("/faults/remote")},
          {"disk", rate("/faults/disk")},
          {"p50", quantile_us(waits, 0.5)},
          {"p99", quantile_us(waits, 0.99)},
          {"p999", quantile_us(waits, 0.999)}};
}

}  // namespace

void History::add(Json status, Time now) {
  if (!latest_.is_null()) samples_.push_back(sample_between(latest_, status, now - latest_time_));
  if (samples_.size() > kMaxSamples) samples_.pop_front();
  jobs_ = job_list(status);
  // The page has no login.
  for (Json& job : jobs_) {
    job["command"] = public_part_of(job["command"].get<std::string>());
    job.erase("advice");
  }
  latest_ = std::move(status);
  latest_time_ = now;
}

Json History::for_page() const {
  Json nodes = Json::array();
  for (const Json& node : latest_.at("nodes")) {
    Json& brief = nodes.emplace_back();
    for (const char* key :
         {"name", "up", "state", "jobs", "memory_bytes", "own_bytes", "hosted_bytes", "free_bytes",
          "lent_bytes", "weight_bytes", "lenders", "largest_lenders"}) {
      brief[key] = node.value(key, Json(0));
    }
  }
  return {{"epoch", latest_.at("epoch")},
          {"coordinator", latest_.at("coordinator")},
          {"nodes", std::move(nodes)},
          {"jobs", jobs_},
          {"samples", samples_}};
}

}  // namespace pagelend
