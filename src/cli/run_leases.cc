#include "cli/run_leases.h"

#include "pager/files/file_leases.h"

namespace pagelend {
namespace {

using Clock = std::chrono::steady_clock;

/// In each `lease-break-time`.
constexpr int kLooks = 45;
/// The daemon gives up on a stopped process after 20 of them, and can name the file.
constexpr int kLooksUntilOverdue = 25;

}  // namespace

void LeaseWatch::hear(pager::Parcel& parcel) {
  const job::Message& message = parcel.message;
  if (message.kind == job::Kind::forget_lease) files_.erase(message.process);
  if (message.kind != job::Kind::watch_lease) return;
  if (files_.empty()) break_time_ = pager::lease_break_time();
  files_.insert_or_assign(message.process,
                          File{std::move(parcel.fd), message.number, Clock::now()});
}

int LeaseWatch::shorten(int milliseconds) const {
  if (files_.empty()) return milliseconds;
  const auto interval = static_cast<int>(break_time_ / kLooks / 1ms);
  return milliseconds < 0 ? interval : std::min(milliseconds, interval);
}

bool LeaseWatch::is_overdue() {
  const Time now = Clock::now();
  if (now - looked_ < break_time_ / kLooks / 2) return false;
  looked_ = now;
  bool overdue = false;
  for (auto& [number, file] : files_) {
    if (pager::is_lease_intact(file.fd.get(), file.bytes)) file.intact = now;
    overdue |= now - file.intact > break_time_ / kLooks * kLooksUntilOverdue;
  }
  return overdue;
}

std::vector<int> LeaseWatch::descriptors() const {
  std::vector<int> all;
  all.reserve(files_.size());
  for (const auto& [number, file] : files_) all.push_back(file.fd.get());
  return all;
}

}  // namespace pagelend
