#include "files/imports/import_content.h"

#include "files/imports/import.h"

namespace pagelend::pager {

/// It is made of several requests to the disk, which fill its own frames.
struct ImportContent::Read {
  /// For a request whose pages have these keys in `places`.
  static ReadDone part_of(const std::shared_ptr<Read>& read,
                          std::map<PageIndex, PageRead*> Read::* places) {
    ++read->parts;
    return [read, places](std::vector<PageRead> pages) {
      for (const PageRead& page : std::exchange(pages, {}))
        ((*read).*places).at(page.index)->intact = page.intact;
      if (--read->parts == 0) read->finish();
    };
  }
  void finish() { done(std::move(pages)); }

  std::vector<PageRead> pages;
  ReadDone done;
  std::map<PageIndex, PageRead*> by_slot;
  std::map<PageIndex, PageRead*> in_file;
  size_t parts = 0;
};

ImportContent::ImportContent(Import& import)
    : import_(import), answer_hopeless_(import.timers_, [this] {
        for (const auto& read : std::exchange(hopeless_, {})) read->finish();
      }) {}

bool ImportContent::vouched() const { return import_.is_vouched(); }

void ImportContent::read(std::vector<PageRead> pages, std::shared_ptr<const Precedence> precedence,
                         ReadDone done) {
  const auto read = std::make_shared<Read>(Read{std::move(pages), std::move(done)});
  std::vector<PageRead> uncopied;
  for (PageRead& page : read->pages) {
    if (import_.has_written_copy(page.index)) {
      read->by_slot[import_.copy_of(page.index)] = &page;
    } else if (!import_.sources_.empty()) {
      read->in_file[page.index] = &page;
      uncopied.push_back(page);
    }
  }
  read_copies(read, precedence);
  if (!uncopied.empty()) {
    import_.sources_.front()->read(std::move(uncopied), precedence,
                                   Read::part_of(read, &Read::in_file));
  }
  if (read->parts > 0) return;
  hopeless_.push_back(read);
  answer_hopeless_.soon();
}

void ImportContent::read_copies(const std::shared_ptr<Read>& read,
                                const std::shared_ptr<const Precedence>& precedence) {
  for (auto next = read->by_slot.begin(); next != read->by_slot.end();) {
    std::vector<PageRead> near;
    for (const auto end = read->by_slot.lower_bound(next->first + kMaxReadPages); next != end;
         ++next) {
      near.push_back({.index = next->first, .frame = next->second->frame});
    }
    import_.scratch_.read(std::move(near), precedence, Read::part_of(read, &Read::by_slot));
  }
}

}  // namespace pagelend::pager
