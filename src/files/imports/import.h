#pragma once

#include "files/mapped/file_access.h"

namespace pagelend::pager {

/// A file that a job has read into its heap, where page i starts at byte `shift` + i × the page
/// size. If it is an index, the cluster has one set of those pages for all such jobs.
///
/// The program may unmount the file or take a file lease once its read has returned, so no
/// descriptor is kept. The file is opened by its name, and only while pages are being loaded from
/// it.
class Import {
 public:
  /// The job has shown a descriptor of `file`.
  Import(Timers& timers, FileAccess& access, SealOpener& seals, const OfferedFile& file,
         bool is_named, size_t shift);
  Import(const Import&) = delete;
  Import& operator=(const Import&) = delete;

  bool is_of(const OfferedFile& file, size_t shift) const {
    return file.id() == file_.id() && shift == shift_;
  }
  /// It has no descriptors.
  const OfferedFile& file() const { return file_; }
  /// Null until the file has been opened and found to be an index. Nobody ever waits for the file:
  /// a page that no node has, or is about to load, is damaged.
  PageSet* pages() const { return pages_.get(); }
  /// Only its times say that the pages which are loaded later are the same.
  bool may_change_unseen() const { return may_change_unseen_; }

  /// Keeps the file open for a moment. False while it is not open yet, and for good once it is
  /// lost.
  bool keep_open();
  /// It is no index, or its name leads to it no longer.
  bool is_lost() const { return is_lost_; }
  /// Makes it lost. False if it has never been opened.
  bool close_for_good();

 private:
  class Content;

  void opened(const std::shared_ptr<Index>& index);

  Timers& timers_;
  FileAccess& access_;
  SealOpener& seals_;
  OfferedFile file_;
  bool is_named_;
  size_t shift_;
  bool is_opening_ = false;
  bool has_been_opened_ = false;
  bool is_lost_ = false;
  bool may_change_unseen_ = false;
  Index::Content content_;
  std::unique_ptr<SharedContent> open_;
  Timer close_{timers_, [this] { open_.reset(); }};
  std::unique_ptr<PageSet> pages_;
  Lifetime lifetime_;
};

}  // namespace pagelend::pager
