#pragma once

#include "files/indexes/index.h"
#include "heap/linux/blocking_calls.h"
#include "heap/paging/chunk_content.h"

namespace pagelend::pager {

/// A part of an index in a file in memory, which the kernel serves where the index cannot be paged.
/// The index's own file would show whatever its disk has by then, unchecked. The copy has no holes,
/// so a mapping that reaches past it gets SIGBUS and never zeros.
class CheckedCopy final : public ChunkContent::Copy {
 public:
  /// Of one job.
  struct Parts {
    Timers& timers;
    BlockingCalls blocking;
    KernelFileUsers& users;
    Quota& quota;
    JobStatus& status;
  };

  /// Charges the job for the copy and fills it. `done` is called later, unless this is destroyed.
  /// If the copy does not fit or a page is damaged, the job is ended instead.
  CheckedCopy(const Parts& parts, std::shared_ptr<Index> index, FilePart part,
              std::function<void()> done);

  bool is_done() const override { return !done_; }
  int fd() const override { return files_->for_job.get(); }
  const std::shared_ptr<KernelMappings::Mapping>& charge() const override { return charge_; }

 private:
  struct Files {
    Fd writable;
    Fd for_job;
  };

  void start();
  void go_on();
  void store(PageIndex page, Bytes bytes);
  void fail(std::string_view why);

  Parts parts_;
  std::shared_ptr<Index> index_;
  uint64_t start_;
  uint64_t end_;
  std::function<void()> done_;
  std::shared_ptr<Files> files_;
  std::shared_ptr<KernelMappings::Mapping> charge_;
  PageIndex next_;
  size_t under_way_ = 0;
  std::string failure_;
  Timer go_on_;
  Lifetime lifetime_;
};

}  // namespace pagelend::pager
