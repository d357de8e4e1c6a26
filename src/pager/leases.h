#pragma once

#include <set>

#include "os/event_loop.h"

namespace pagelend::pager {

class Lease;

/// Hears from the kernel, by SIGIO, that somebody wants to write a leased file. One a process.
class Leases {
 public:
  explicit Leases(EventLoop& loop);
  Leases(const Leases&) = delete;
  Leases& operator=(const Leases&) = delete;
  ~Leases();

 private:
  friend class Lease;
  void check_all();

  Fd signalled_;
  Watch watch_;
  std::set<Lease*> leases_;
};

/// A read lease: whoever opens the file for writing, or truncates it, waits until it is destroyed.
class Lease {
 public:
  /// Takes over the lease of `file`, which outlives it. Throws std::system_error if a writer has
  /// appeared already. `wanted` is called from the loop when one does, and must not destroy a
  /// lease.
  Lease(Leases& leases, int file, std::function<void()> wanted);
  Lease(const Lease&) = delete;
  Lease& operator=(const Lease&) = delete;
  ~Lease();

  int fd() const { return fd_; }
  bool is_wanted() const { return is_wanted_; }

 private:
  friend class Leases;

  Leases& leases_;
  int fd_;
  std::function<void()> wanted_;
  bool is_wanted_ = false;
};

}  // namespace pagelend::pager
