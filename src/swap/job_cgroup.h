#pragma once

#include <memory>

#include "config/machine_memory.h"

namespace pagelend::swap {

/// The cgroup in which a process that starts jobs is, made fit to hold theirs. A job's cgroup is
/// always below its starter's, so every limit of Slurm's or systemd's still binds it.
///
/// Under cgroup v2 a cgroup with processes cannot limit its children. So the processes wait in a
/// child of their own for as long as this object lives.
class Nest {
 public:
  /// The nest that a process in `cgroup` starts its jobs in.
  static std::filesystem::path path_for(const std::filesystem::path& cgroup);

  explicit Nest(MemoryCgroup cgroup) : cgroup_(std::move(cgroup)) {}
  Nest(const Nest&) = delete;
  Nest& operator=(const Nest&) = delete;
  ~Nest();

  const MemoryCgroup& cgroup() const { return cgroup_; }
  /// False, with errno set, if its children cannot be limited. A reload of systemd can undo it.
  bool prepare() const;

 private:
  MemoryCgroup cgroup_;
};

/// The cgroup that holds one job to its share.
class JobCgroup {
 public:
  /// Throws std::system_error.
  JobCgroup(std::shared_ptr<Nest> nest, const std::string& name);
  JobCgroup(const JobCgroup&) = delete;
  JobCgroup& operator=(const JobCgroup&) = delete;
  ~JobCgroup();

  const std::filesystem::path& path() const { return cgroup_.path; }
  const Nest& nest() const { return *nest_; }
  /// Throws std::system_error.
  void add(pid_t process) const;
  std::vector<pid_t> processes() const;
  void kill() const;
  /// Fails until its last process has finished exiting.
  bool remove() const;

  /// Returns when the kernel has swapped out the excess, or has given up.
  void set_limit(uint64_t bytes) const;
  /// With the file pages that nobody has mapped, and without.
  uint64_t charged() const;
  uint64_t needed() const { return cgroup_.needed(); }
  uint64_t swapped() const;
  uint64_t major_faults() const;
  uint64_t killed_for_memory() const;

 private:
  std::shared_ptr<Nest> nest_;
  MemoryCgroup cgroup_;
};

}  // namespace pagelend::swap
