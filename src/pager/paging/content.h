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

  /// The same on a node only for the same bytes, which the same users may share.
  std::string name;
  PageIndex pages = 0;
  /// It lasts as long as the job has some of these pages.
  std::weak_ptr<const OfferedFile> file;
  /// For a mapping, that. For an import, null and the slot of its page 0.
  const MappedFile* mapped = nullptr;
  Scratch::Slot first_slot = 0;
  /// For a forked heap, which has no file.
  std::shared_ptr<ForkedRegion> forked;
};

/// Null for the heap's own pages.
const Content* content_of(PageRef page, class Slots& slots);
/// Page i starts at byte `shift` + i × the page size.
Content content_of(const std::shared_ptr<const OfferedFile>& file, size_t shift);

}  // namespace pagelend::pager
