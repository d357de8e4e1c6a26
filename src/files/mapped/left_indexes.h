#pragma once

#include "files/mapped/file_access.h"
#include "heap/paging/job_status.h"

namespace pagelend::pager {

/// The sealed local indexes that a job has mapped, and that the kernel serves since they fit. Such
/// a mapping shows a writer's changes. So if the file has a new version when the mapping or the job
/// ends, all of it is compared with its seal, and the job is ended unless it matches. The
/// next daemon goes on with that.
class LeftIndexes {
 public:
  /// `checked` is called after each comparison.
  LeftIndexes(FileAccess& access, JobStatus& status, std::function<void()> checked)
      : access_(access), status_(status), checked_(std::move(checked)) {}

  /// It stands for a mapping of the index, which ends with its last copy.
  using Use = std::shared_ptr<void>;

  /// Gives the pointer to use in the place of `mapping`.
  template <class T>
  static std::shared_ptr<T> tie(const std::shared_ptr<T>& mapping, Use use) {
    return {std::make_shared<std::pair<std::shared_ptr<T>, Use>>(mapping, std::move(use)),
            mapping.get()};
  }

  Use watch(const std::shared_ptr<Index>& index);
  /// Throws std::runtime_error.
  Use inherit(const kept::Found<kept::LeftIndex>& earlier);
  /// The command has exited. Only the first call counts.
  void check_all();
  bool is_checking() const { return checking_ > 0; }

 private:
  struct Watched {
    std::shared_ptr<Index> index;
    /// The last that has been compared, or is being.
    Version version;
    kept::Record<kept::LeftIndex> record;
    kept::Record<kept::File> file;
  };

  std::shared_ptr<Watched> find_or_add(const std::shared_ptr<Index>& index);
  Use use(const std::shared_ptr<Watched>& watched);
  void check(const std::shared_ptr<Watched>& watched);

  FileAccess& access_;
  JobStatus& status_;
  std::function<void()> checked_;
  /// Each lasts until its mappings and comparisons have ended.
  std::vector<std::weak_ptr<Watched>> watched_;
  size_t checking_ = 0;
  bool has_exited_ = false;
  Lifetime lifetime_;
};

}  // namespace pagelend::pager
