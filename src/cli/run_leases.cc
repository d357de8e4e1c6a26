#include "cli/run_leases.h"

#include <sys/stat.h>

#include "pager/files/file_leases.h"

namespace pagelend {
namespace {

using Clock = std::chrono::steady_clock;

/// In each `lease-break-time`.
constexpr int kLooks = 45;
/// The daemon gives up on a stopped process after 20 of them, and can name the file.
constexpr int kLooksUntilOverdue = 25;

std::pair<dev_t, ino_t> inode_of(const Fd& file) {
  struct stat status{};
  fstat(file.get(), &status);
  return {status.st_dev, status.st_ino};
}

}  // namespace

void LeaseWatch::hear(pager::Parcel& parcel) {
  const job::Message& message = parcel.message;
  if (message.kind == job::Kind::resume) {
    for (auto& [number, file] : std::exchange(files_, {})) earlier_.push_back(std::move(file));
  } else if (message.kind == job::Kind::forget_lease) {
    files_.erase(message.process);
    if (message.process == job::kEarlierLeases) earlier_.clear();
  } else if (message.kind == job::Kind::watch_lease) {
    watch(message.process, {std::move(parcel.fd), message.number, Clock::now()});
  }
}

// The kernel's count for a writer does not start again with a new daemon.
void LeaseWatch::watch(uint64_t number, File file) {
  if (files_.empty()) break_time_ = lease_break_time();
  for (const File& earlier : earlier_) {
    if (inode_of(earlier.fd) == inode_of(file.fd))
      file.intact = std::min(file.intact, earlier.intact);
  }
  files_.insert_or_assign(number, std::move(file));
}

int LeaseWatch::shorten(int milliseconds) const {
  if (files_.empty() && earlier_.empty()) return milliseconds;
  const auto interval = static_cast<int>(break_time_ / kLooks / 1ms);
  return milliseconds < 0 ? interval : std::min(milliseconds, interval);
}

bool LeaseWatch::is_overdue() {
  const Time now = Clock::now();
  if (now - looked_ < break_time_ / kLooks / 2) return false;
  looked_ = now;
  bool overdue = false;
  const auto look = [&](File& file) {
    if (pager::is_lease_intact(file.fd.get(), file.bytes)) file.intact = now;
    if (const auto arrival = noted_arrival(file.fd.get()); arrival && *arrival <= now)
      file.intact = std::max(file.intact, *arrival);
    overdue |= now - file.intact > break_time_ / kLooks * kLooksUntilOverdue;
  };
  for (auto& [number, file] : files_) look(file);
  std::ranges::for_each(earlier_, look);
  return overdue;
}

std::vector<int> LeaseWatch::descriptors() const {
  std::vector<int> all;
  all.reserve(files_.size() + earlier_.size());
  for (const File& file : earlier_) all.push_back(file.fd.get());
  for (const auto& [number, file] : files_) all.push_back(file.fd.get());
  return all;
}

}  // namespace pagelend
