#include "node/expected_jobs.h"

#include <stdexcept>

namespace pagelend {
namespace {

/// Word of demand cannot be taken back, so it is given for this long at a time.
constexpr Duration kRenewal = 500ms;

}  // namespace

ExpectedJobs::ExpectedJobs(Cache& cache)
    : cache_(cache), renew_(cache.context.timers, [this] { tell_epochs(); }) {}

void ExpectedJobs::add(const std::string& name, size_t pages, Duration within) {
  if (within > kLongestNotice) throw std::runtime_error("a notice lasts an hour at most");
  if (jobs_.size() >= kMaxJobs) throw std::runtime_error("too many jobs are expected");
  if (jobs_.empty()) own_before_ = taken();
  jobs_[name] = {std::min(pages, cache_.memory.limit()), cache_.context.now() + within};
  tell_epochs();
}

// A job that pagelend did not start shows only in what the machine can spare.
size_t ExpectedJobs::taken() const {
  const Memory& memory = cache_.memory;
  return std::max(memory.own(), memory.limit() - std::min(memory.limit(), memory.hosted_cap()));
}

void ExpectedJobs::tell_epochs() {
  std::erase_if(jobs_, [&](const auto& job) { return job.second.until <= cache_.context.now(); });
  if (jobs_.empty()) return;
  own_before_ = std::min(own_before_, taken());
  size_t expected = own_before_;
  for (const auto& [name, job] : jobs_) expected += job.pages;
  cache_.epochs.expect_demand(expected - std::min(expected, taken()), kRenewal);
  renew_.start_in(kRenewal);
}

}  // namespace pagelend
