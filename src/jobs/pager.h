#pragma once

#include <filesystem>
#include <memory>

#include "admin/accounts.h"
#include "core/cache.h"
#include "core/kept/estate.h"
#include "heap/paging/counters.h"
#include "os/event_loop.h"

namespace pagelend {

class FileDisk;
class SealOpener;
struct ShardPorts;

/// The front door for jobs: it listens on the job socket in `run_dir`, and pages the processes that
/// `pagelend run` starts. Destroying it ends them. The loop's thread only, and one a process, since
/// it handles SIGIO and SIGURG.
class Pager {
 public:
  /// Throws std::system_error if the socket cannot be made.
  Pager(EventLoop& loop, Cache& cache, FileDisk& disk, SealOpener& seals,
        const std::filesystem::path& run_dir, const kept::Estate* earlier = nullptr);
  ~Pager();

  /// As Config::full_disk_wait.
  void set_full_disk_wait(Duration wait);
  /// It only explains jobs' waits.
  void set_link_speed(double bits_a_second);
  /// As Config::borrow_bytes.
  void set_default_borrow(uint64_t bytes);
  /// As Config::max_borrow_bytes.
  void set_max_borrow(uint64_t bytes);
  /// For threads that fetch lines. They outlive this.
  void set_shard_ports(ShardPorts& ports);
  /// As Config::lift_cgroups.
  void set_lift_cgroups(std::vector<std::string> names);
  /// As Config::userfaultfd_group.
  void set_userfaultfd_group(gid_t group);
  /// New ones that want the agent. Those that are taken over go on.
  void refuse_jobs(std::string reason);

  /// The job needs none of the estate's descriptors any more.
  using TakenOver = std::function<void(kept::Id job)>;
  /// Takes over the jobs of the daemon that has left `earlier`, which the constructor was given
  /// too, and ends those that it cannot take. Call it before the loop runs.
  void inherit(const kept::Estate& earlier, const TakenOver& taken_over);
  /// Brings up to date what the next daemon will put in the jobs' reports.
  void save_histories();

  const PagerCounters& counters() const;
  std::vector<JobFacts> jobs();
  std::vector<Account> accounts();

 private:
  class Lobby;
  std::unique_ptr<Lobby> lobby_;
};

}  // namespace pagelend
