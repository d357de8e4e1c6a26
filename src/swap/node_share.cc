#include "swap/node_share.h"

#include "swap/page_link.h"
#include "swap/protocol.h"

namespace pagelend::swap {
namespace {

/// A service that has been killed must not keep the node's memory.
constexpr Duration kLapse = 10s;

}  // namespace

NodeShare::NodeShare(EventLoop& loop, Cache& cache, const FileDisk& disk, AdminServer& admin,
                     const std::filesystem::path& run_dir)
    : memory_(cache.memory),
      resident_(cache.resident),
      pages_(loop, memory_, cache.owner, run_dir / kPageSocket),
      lapse_(loop.timers(), [this] {
        charge(0, 0);
        jobs_.clear();
      }) {
  admin.on(kFactsVerb, [this, &disk](const Json&, const Caller& caller) {
    caller.require_admin();
    const DiskModel& model = disk.model();
    return Json{{"memory_bytes", memory_.limit() * kPageBytes},
                {"store_dir", disk.folder().native()},
                {"simulated", model.simulated},
                {"latency_ns", model.latency.count()},
                {"at_once", model.at_once},
                {"bytes_per_second", model.bytes_per_second}};
  });
  admin.on(kJobsVerb, [this](const Json& request, const Caller& caller) {
    caller.require_admin();
    jobs_ = request.at("jobs");
    lapse_.start_in(kLapse);
    return Json::object();
  });
  admin.on(kChargeVerb, [this](const Json& request, const Caller& caller) {
    caller.require_admin();
    const size_t pages = request.at("bytes").get<uint64_t>() / kPageBytes;
    const uint64_t memory_bytes = memory_.limit() * kPageBytes;
    charge(std::min(pages, (memory_bytes - transit_bytes(memory_bytes) / 2) / kPageBytes),
           request.value("jobs", size_t{0}));
    lapse_.start_in(kLapse);
    return Json{{"others_bytes", resident_.claimed_beside(charged_) * kPageBytes},
                {"memory_bytes", memory_bytes}};
  });
}

std::vector<JobFacts> NodeShare::jobs() const {
  double swapped = 0;
  for (const JobFacts& job : jobs_) swapped += static_cast<double>(job.lent_bytes);
  const auto lent = static_cast<double>(pages_.lent_pages() * kPageBytes);
  const double part = swapped > lent ? lent / swapped : 1;
  std::vector<JobFacts> jobs = jobs_;
  for (JobFacts& job : jobs) {
    job.lent_bytes = static_cast<uint64_t>(part * static_cast<double>(job.lent_bytes));
  }
  return jobs;
}

void NodeShare::charge(size_t pages, size_t jobs) {
  const size_t before = std::exchange(charged_, pages);
  resident_.set_outsiders(jobs);
  resident_.add_fixed(static_cast<ptrdiff_t>(pages) - static_cast<ptrdiff_t>(before));
  pages > before ? memory_.charge_unbidden(pages - before) : memory_.release(before - pages);
}

}  // namespace pagelend::swap
