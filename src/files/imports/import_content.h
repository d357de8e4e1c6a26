#pragma once

#include "core/directory/shared_set.h"

namespace pagelend::pager {

class Import;

/// What an import's shared set reads where no other node has a page: its copy, or else an open
/// file. With neither, the page is not intact.
class ImportContent final : public SharedContent {
 public:
  explicit ImportContent(Import& import);

  bool vouched() const override;
  void read(std::vector<PageRead> pages, std::shared_ptr<const Precedence> precedence,
            ReadDone done) override;

 private:
  struct Read;

  void read_copies(const std::shared_ptr<Read>& read,
                   const std::shared_ptr<const Precedence>& precedence);

  Import& import_;
  /// Those of which nothing can be read.
  std::vector<std::shared_ptr<Read>> hopeless_;
  Timer answer_hopeless_;
};

}  // namespace pagelend::pager
