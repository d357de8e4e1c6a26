#pragma once

#include <set>

#include "files/mapped/offered_file.h"
#include "files/mapped/open_gate.h"
#include "os/event_loop.h"
#include "os/lease_break_time.h"

namespace pagelend::pager {

class FileLease;

/// Hears from the kernel that somebody wants to write a leased file, by SIGIO, or has emptied one
/// with an `O_RDONLY | O_TRUNC` that the gate has missed, by inotify. One a process.
class FileLeases {
 public:
  explicit FileLeases(EventLoop& loop);
  FileLeases(const FileLeases&) = delete;
  FileLeases& operator=(const FileLeases&) = delete;
  ~FileLeases();

  OpenGate& gate() { return gate_; }

 private:
  friend class FileLease;

  /// Gives inotify's number for the file, or a negative one if the kernel has none left.
  int notice_changes_to(int file);
  void stop_noticing(int number);
  void check_all();

  EventLoop& loop_;
  OpenGate gate_{loop_};
  Fd signalled_;
  Watch watch_;
  /// It is made when it is first needed: a user gets 128, and a local cluster has more nodes.
  Fd changed_;
  std::optional<Watch> watch_changed_;
  /// Once for each lease, since those of one file get the same number.
  std::multiset<int> noticed_;
  /// Runs while some file has no such number, and for a writer whose signal nobody has heard.
  Timer look_;
  std::set<FileLease*> leases_;
};

/// A read lease: whoever opens the file for writing, or truncates it, waits until it is destroyed.
class FileLease {
 public:
  /// Takes over the lease of `file`, which outlives it. Throws std::system_error if a writer has
  /// got past it. `wanted` is called from the loop when one waits, and must not destroy a lease.
  FileLease(FileLeases& leases, const OfferedFile& file, std::function<void()> wanted);
  FileLease(const FileLease&) = delete;
  FileLease& operator=(const FileLease&) = delete;
  ~FileLease();

  bool is_wanted() const { return is_wanted_; }

 private:
  friend class FileLeases;

  FileLeases& leases_;
  const OfferedFile& file_;
  std::function<void()> wanted_;
  int noticed_;
  bool is_wanted_ = false;
};

/// Whether no writer waits for the descriptor's lease or has got past it, and the file still has
/// that size.
bool is_lease_intact(int file, uint64_t bytes);
/// The same, but a writer may be waiting. After `has_been_cut`, it is the proof that the file has
/// not changed since it was leased: a lease that has lapsed never comes back, and nothing is
/// written while one holds. A job must pass both after its last read of the file, and before its
/// status.
bool has_kept_writers_out(int file, uint64_t bytes);
/// Why a job that does not is ended.
std::string unseen_change_of(std::string_view name);

}  // namespace pagelend::pager
