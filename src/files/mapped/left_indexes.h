#pragma once

#include <list>

#include "files/mapped/file_access.h"
#include "heap/unpaged/kernel_mappings.h"

namespace pagelend::pager {

/// The sealed local indexes that a job has mapped, and that the kernel serves since they fit. Such
/// a mapping shows a writer's changes. So if the file has a new version when the mapping or the job
/// ends, all of it is compared with its seal, and the job is ended unless it matches.
class LeftIndexes {
 public:
  using Mapping = std::shared_ptr<KernelMappings::Mapping>;

  /// `checked` is called after each comparison.
  LeftIndexes(FileAccess& access, JobStatus& status, std::function<void()> checked)
      : access_(access), status_(status), checked_(std::move(checked)) {}

  /// Gives the pointer to use in the place of `mapping`.
  Mapping watch(const Mapping& mapping, const std::shared_ptr<Index>& index);
  /// The command has exited. Only the first call counts.
  void check_all();
  bool is_checking() const { return checking_ > 0; }

 private:
  struct Watched {
    std::shared_ptr<Index> index;
    /// The last that has been compared, or is being.
    Version version;
    size_t mappings = 0;
  };

  void check(Watched& watched);

  FileAccess& access_;
  JobStatus& status_;
  std::function<void()> checked_;
  std::list<Watched> watched_;
  size_t checking_ = 0;
  bool has_exited_ = false;
  Lifetime lifetime_;
};

}  // namespace pagelend::pager
