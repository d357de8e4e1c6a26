#include "files/mapped/unsealed_pages.h"

#include "files/mapped/file_access.h"

namespace pagelend::pager {
namespace {

/// A mapping of a file up to this size is likely to end before any of its pages is evicted.
constexpr uint64_t kMaxSmallFileBytes = uint64_t{8} << 20U;
constexpr size_t kMaxKeptFiles = 64;
constexpr Duration kKeptFor = 10s;
/// A read that waits for the next mapping holds up the refill of other sets.
constexpr Duration kLongestStuck = 50ms;
/// Such pages go only to memory that nobody else wants, and are the first to leave it.
constexpr Age kOldest = kAgeBuckets - 1;

}  // namespace

UnsealedPages::UnsealedPages(Memory& memory, Owner& owner, FileAccess& access,
                             TableBudget::Account& tables, const OfferedFile& file,
                             std::function<void()> stuck,
                             const std::optional<kept::Estate::Node>& earlier)
    : memory_(memory),
      owner_(owner),
      access_(access),
      tables_(tables),
      device_(file.status.st_dev),
      identity_(FileIdentity::of(file.status)),
      lends_at_once_(file.has_true_ctime && file.bytes() <= kMaxSmallFileBytes),
      stuck_(std::move(stuck)),
      earlier_(earlier ? earlier->newest<kept::UnsealedPages>() : std::nullopt),
      pages_(owner.open(*this)) {
  pages_->on_disk(0, static_cast<PageIndex>((file.bytes() + kPageBytes - 1) / kPageBytes));
  tables.add(table_bytes_for(identity_.size));
}

UnsealedPages::~UnsealedPages() { tables_.remove(table_bytes_for(identity_.size)); }

bool UnsealedPages::belong_to(const OfferedFile& file) const {
  return file.status.st_dev == device_ && FileIdentity::of(file.status) == identity_;
}

void UnsealedPages::attach(const std::shared_ptr<OfferedFile>& file, kept::Id owner) {
  record_.set_owner(owner);
  ++*attachments_;
  file_.emplace(access_.disk(), access_.open_content(file),
                [file] { return file->is_unchanged(); });
  for (Read& waiting : std::exchange(waiting_, {})) {
    read(std::move(waiting.pages), std::move(waiting.precedence), std::move(waiting.done));
  }
}

void UnsealedPages::fetch(PageIndex index, Urgency urgency, FetchDone done) {
  if (!lends_at_once_) return pages_->fetch(index, urgency, std::move(done));
  pages_->fetch(index, urgency, [this, index, done = std::move(done)](const Fetched& fetched) {
    // The frame stays until a lender has answered, beside the page that the job gets.
    if (fetched.outcome == Outcome::disk && memory_.room() > 0 &&
        owner_.borrowing().placement.would_place(kOldest)) {
      pages_->evicted(index, *fetched.frame, kOldest);
    }
    done(fetched);
  });
}

void UnsealedPages::read(std::vector<PageRead> pages, std::shared_ptr<const Precedence> precedence,
                         ReadDone done) {
  if (!file_) {
    waiting_.push_back({std::move(pages), std::move(precedence), std::move(done)});
    return stuck_();
  }
  // A read that outlasts its lease fails if the ctime changes, though the next lease covers that.
  auto judge = [this, attachments = std::weak_ptr(attachments_), then = *attachments_, precedence,
                done = std::move(done)](std::vector<PageRead> result) {
    const auto now = attachments.lock();
    if (!now || *now == then || std::ranges::all_of(result, &PageRead::intact))
      return done(std::move(result));
    read(std::move(result), precedence, done);
  };
  file_->read(std::move(pages), std::move(precedence), std::move(judge));
}

RecentFiles::RecentFiles(Timers& timers, Memory& memory, Owner& owner, FileAccess& access,
                         TableBudget::Account& tables)
    : timers_(timers),
      memory_(memory),
      owner_(owner),
      access_(access),
      tables_(tables),
      review_(timers, [this] { review(); }) {}

std::unique_ptr<UnsealedPages> RecentFiles::open(const std::shared_ptr<OfferedFile>& file,
                                                 const kept::Place& place) {
  const auto found =
      std::ranges::find_if(kept_, [&](const Kept& kept) { return kept.pages->belong_to(*file); });
  std::unique_ptr<UnsealedPages> pages;
  if (found != kept_.end()) {
    pages = std::move(found->pages);
    kept_.erase(found);
  } else {
    pages = std::make_unique<UnsealedPages>(
        memory_, owner_, access_, tables_, *file,
        [this] { review_.no_later_than(timers_.now() + kLongestStuck); }, place.earlier);
  }
  pages->attach(file, place.owner);
  return pages;
}

void RecentFiles::close(std::unique_ptr<UnsealedPages> pages, const OfferedFile& file) {
  if (!file.has_true_ctime || FileIdentity::of(file.status).rest_of_tick() > 0ns) return;
  pages->detach();
  if (kept_.size() == kMaxKeptFiles) kept_.pop_front();
  kept_.push_back({std::move(pages), timers_.now() + kKeptFor});
  review_.no_later_than(kept_.front().until);
}

void RecentFiles::review() {
  kept_.remove_if(
      [this](const Kept& kept) { return kept.until <= timers_.now() || kept.pages->is_stuck(); });
  if (!kept_.empty()) review_.start_at(kept_.front().until);
}

}  // namespace pagelend::pager
