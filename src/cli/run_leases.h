#pragma once

#include <chrono>
#include <map>

#include "pager/linux/datagrams.h"

namespace pagelend {

/// The keeper's watch on the leases of its job's paged files. The kernel lets a writer in after
/// `lease-break-time` even if the daemon has stalled, and the job must be dead by then.
class LeaseWatch {
 public:
  /// Takes Kind::watch_lease, Kind::forget_lease and Kind::resume, and ignores all else.
  void hear(pager::Parcel& parcel);
  /// The timeout for a `poll` that would otherwise have this one, where negative is for ever.
  int shorten(int milliseconds) const;
  /// Call it after each `poll` that has found no message of the node's.
  bool is_overdue();
  std::vector<int> descriptors() const;

 private:
  struct File {
    Fd fd;
    uint64_t bytes;
    /// When it or the daemon last knew the lease to be intact. The keeper may have been stopped.
    Time intact;
  };

  void watch(uint64_t number, File file);

  std::map<uint64_t, File> files_;
  /// Those of earlier daemons, until the new one has named all of its own.
  std::vector<File> earlier_;
  Duration break_time_{};
  Time looked_;
};

}  // namespace pagelend
