#pragma once

#include "files/mapped/file_access.h"

namespace pagelend::pager {

class Import;

/// An open file, from which an import can make copies while this lasts.
class ImportSource {
 public:
  /// `file` is sealed, and has been prepared. `import` outlives this.
  ImportSource(Import& import, const std::shared_ptr<OfferedFile>& file);
  ImportSource(const ImportSource&) = delete;
  ImportSource& operator=(const ImportSource&) = delete;
  /// The reads that are under way keep the file open, so they become urgent.
  ~ImportSource();

  const std::shared_ptr<OfferedFile>& file() const { return file_; }
  /// As in SharedContent.
  bool vouched() const { return content_->vouched(); }
  void read(std::vector<PageRead> pages, const std::shared_ptr<const Precedence>& precedence,
            Backing::ReadDone done);

 private:
  Import& import_;
  std::shared_ptr<OfferedFile> file_;
  std::unique_ptr<SharedContent> content_;
  std::vector<std::weak_ptr<const Precedence>> reads_;
};

}  // namespace pagelend::pager
