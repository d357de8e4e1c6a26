#pragma once

#include "pager/files/file_access.h"

namespace pagelend::pager {

class Import;

/// An open file, from which an import can make copies while this lasts.
class ImportSource {
 public:
  /// `file` is sealed, and has been prepared. `import` outlives this.
  ImportSource(Import& import, const std::shared_ptr<OfferedFile>& file);
  ImportSource(const ImportSource&) = delete;
  ImportSource& operator=(const ImportSource&) = delete;
  ~ImportSource();

  const std::shared_ptr<OfferedFile>& file() const { return file_; }
  SharedContent& content() const { return *content_; }

 private:
  Import& import_;
  std::shared_ptr<OfferedFile> file_;
  std::unique_ptr<SharedContent> content_;
};

}  // namespace pagelend::pager
