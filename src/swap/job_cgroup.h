#pragma once

#include <map>
#include <memory>
#include <optional>

#include "os/fd.h"
#include "os/machine_memory.h"

namespace pagelend::swap {

/// The cgroup that holds one job to its share. Jobs that share one each count for an equal part.
class JobCgroup {
 public:
  JobCgroup(const JobCgroup&) = delete;
  JobCgroup& operator=(const JobCgroup&) = delete;
  virtual ~JobCgroup() = default;

  const MemoryCgroup& cgroup() const { return cgroup_; }
  const std::filesystem::path& path() const { return cgroup_.path; }
  /// Whether everything in it is this job's.
  virtual bool is_own() const = 0;

  /// The job's.
  virtual std::vector<pid_t> processes() const = 0;
  virtual void kill() = 0;
  /// Whether the job's last process has gone.
  virtual bool is_over() = 0;

  /// Returns when the kernel has swapped out the excess, or has given up.
  virtual void set_limit(uint64_t bytes) = 0;
  /// Whether it is shared, and its jobs together are within their limits.
  virtual bool has_common_room() const { return false; }
  /// With the file pages that nobody has mapped, and without.
  uint64_t charged() const;
  uint64_t needed() const { return cgroup_.needed() / jobs(); }
  uint64_t swapped() const;
  uint64_t major_faults() const;
  /// Zero unless it is the job's own.
  uint64_t killed_for_memory() const;

 protected:
  explicit JobCgroup(MemoryCgroup cgroup) : cgroup_(std::move(cgroup)) {}
  virtual size_t jobs() const { return 1; }

 private:
  MemoryCgroup cgroup_;
};

/// One that is made for the job.
class OwnCgroup : public JobCgroup {
 public:
  /// Throws std::system_error.
  OwnCgroup(const MemoryCgroup& parent, const std::string& name);
  ~OwnCgroup() override;

  /// Throws std::system_error.
  void add(pid_t process) const;

  bool is_own() const override { return true; }
  std::vector<pid_t> processes() const override;
  void kill() override;
  bool is_over() override;
  void set_limit(uint64_t bytes) override;

 private:
  std::filesystem::path leaf_;
};

/// The one of cgroup v2 in which the job was started. No process moves, so its manager still finds
/// them all. Its memory.high is the sum of its jobs' shares for as long as it has any.
class BorrowedCgroup : public JobCgroup {
 public:
  /// The limit of each job in it, once that is known.
  using Limits = std::map<const BorrowedCgroup*, std::optional<uint64_t>>;

  /// The job is the descendants of `keeper`, and once that has gone, whatever has its `mark`.
  /// Throws std::system_error.
  BorrowedCgroup(MemoryCgroup cgroup, std::shared_ptr<Limits> limits, pid_t keeper, uint64_t mark);
  ~BorrowedCgroup() override;

  bool is_own() const override { return false; }
  std::vector<pid_t> processes() const override;
  void kill() override;
  bool is_over() override;
  void set_limit(uint64_t bytes) override;
  bool has_common_room() const override { return cgroup().usage() <= sum().value_or(UINT64_MAX); }

 private:
  size_t jobs() const override { return limits_->size(); }
  /// Of the limits, once all are known.
  std::optional<uint64_t> sum() const;

  std::shared_ptr<Limits> limits_;
  pid_t keeper_;
  Fd keeper_handle_;
  uint64_t mark_;
  bool killed_ = false;
};

}  // namespace pagelend::swap
