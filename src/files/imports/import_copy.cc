#include "files/imports/import_copy.h"

#include "files/imports/import.h"

namespace pagelend::pager {
namespace {

constexpr size_t kMaxUnderWay = 3 * size_t{Backing::kMaxReadPages};
constexpr Duration kLookForWritten = 500us;
/// The disk reads ahead only while no fault waits, which may be never. This is longer than the wait
/// for another node that loads the same pages.
constexpr Duration kPatience = 200ms;

}  // namespace

ImportCopy::ImportCopy(Import& import, PageIndex first, PageIndex end, std::function<void()> done)
    : import_(import),
      next_(first),
      end_(end),
      done_(std::move(done)),
      refusals_before_(import.refusals_),
      go_on_(import.timers_, [this] { go_on(); }),
      hurry_(import.timers_, [this] {
        for (const PageIndex index : std::set(fetching_)) import_.hurry(index);
      }) {
  go_on_.soon();
}

ImportCopy::~ImportCopy() { import_.memory_.release(charged_); }

bool ImportCopy::is_wanted(PageIndex index) const {
  return index < end_ && import_.is_used(index) && !import_.has_copy(index);
}

void ImportCopy::go_on() {
  if (import_.refusals_ != refusals_before_) end_ = 0;
  Memory& memory = import_.memory_;
  const size_t most = std::clamp<size_t>(memory.limit() / 16, kRunPages, kMaxUnderWay);
  const size_t most_unwritten = std::max<size_t>(4 * size_t{memory.tuning().write_batch}, most);
  while (under_way_ + kRunPages <= most) {
    while (next_ < end_ && !is_wanted(next_)) ++next_;
    if (next_ >= end_) break;
    if (import_.unwritten() >= most_unwritten) return await_writes();
    under_way_ += kRunPages;
    const PageIndex first = std::exchange(next_, next_ + kRunPages);
    memory.charge(kRunPages, lifetime_.guard([this, first] { fetch_run(first); },
                                             [&memory] { memory.release(kRunPages); }));
  }
  if (under_way_ > 0) return;
  if (import_.unwritten() > 0) {
    if (!std::exchange(has_flushed_, true)) import_.scratch_.flush();
    return await_writes();
  }
  go_on_.cancel();
  std::exchange(done_, {})();
}

void ImportCopy::await_writes() {
  import_.scratch_.hurry();
  go_on_.start_in(kLookForWritten);
}

void ImportCopy::fetch_run(PageIndex first) {
  charged_ += kRunPages;
  hurry_.start_in(kPatience);
  for (PageIndex index = first; index < first + kRunPages; ++index) {
    if (!is_wanted(index)) {
      finish_page();
      continue;
    }
    fetching_.insert(index);
    import_.shared_->fetch(
        index, Urgency::ahead,
        lifetime_.guard([this, index](const Fetched& page) { arrived(index, page.bytes); }));
  }
}

void ImportCopy::arrived(PageIndex index, Bytes page) {
  fetching_.erase(index);
  if (page.empty() && end_ > 0) return give_up();
  finish_page();
  if (!page.empty()) import_.keep_copy(index, page);
}

// The kernel is left to read a file that has changed. One that has not, and yet differs from a
// good seal, would give the job wrong bytes that way.
void ImportCopy::give_up() {
  end_ = 0;
  const auto source = std::ranges::find_if(
      import_.sources_, [](const ImportSource* each) { return !each->vouched(); });
  if (source == import_.sources_.end()) return finish_page();
  const std::shared_ptr<OfferedFile> file = (*source)->file();
  import_.access_.look_for_change(file, lifetime_.guard([this, file](bool has_changed) {
    if (!has_changed && !file->has_damaged_seal) return import_.status_.fail(file->damage());
    finish_page();
  }));
}

void ImportCopy::finish_page() {
  --under_way_;
  --charged_;
  import_.memory_.release(1);
  go_on_.soon();
}

}  // namespace pagelend::pager
