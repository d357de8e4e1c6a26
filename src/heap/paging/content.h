#pragma once

#include <optional>

#include "store/scratch.h"

namespace pagelend::pager {

class ForkedRegion;
class MappedFile;
struct OfferedFile;
struct PageRef;

/// Pages of one job that other processes may have too: those of a mapping, of an import, or of a
/// heap that a fork has shared.
struct Content {
  /// The page's place in it, if it has the content's bytes and can stay so.
  std::optional<PageIndex> index_of(PageRef page) const;

  /// Its file's seal has turned out to be damaged, or the job has none of its pages left.
  bool is_lost() const;

  /// Only the names of forked heaps start so.
  static constexpr std::string_view kForked = "heap ";

  /// The same on a node only for the same bytes, which the same users may share.
  std::string name;
  PageIndex pages = 0;
  /// It lasts as long as the FileContent of which this is a copy.
  std::weak_ptr<const OfferedFile> file;
  /// For a mapping, that. For an import, null and the slot of its page 0. Once `file` has expired,
  /// another file may have the same.
  const MappedFile* mapped = nullptr;
  Scratch::Slot first_slot = 0;
  /// For a forked heap, which has no file.
  std::shared_ptr<ForkedRegion> forked;
};

/// The content of a mapping or an import. Its copies are lost when it goes, although reads that are
/// under way keep the file open.
class FileContent : public Content {
 public:
  /// Page i starts at byte `shift` + i × the page size.
  FileContent(const std::shared_ptr<const OfferedFile>& offered, size_t shift);
  FileContent(const FileContent&) = delete;
  FileContent& operator=(const FileContent&) = delete;

 private:
  std::shared_ptr<const OfferedFile> own_;
};

/// Null for the heap's own pages.
const Content* content_of(PageRef page, class Slots& slots);
/// Whether the stored bytes of a page that maps an image are those that belong at its place there.
bool may_fill_image(PageRef page, class Slots& slots);

}  // namespace pagelend::pager
