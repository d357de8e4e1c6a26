#include "store/compressed/tier.h"

#include <algorithm>
#include <optional>

#include "store/compressed/page_codec.h"
#include "store/compressed/shelves.h"

namespace pagelend {
namespace {

/// A larger tier is judged on more faults, so that a moment's luck does not empty it.
constexpr uint64_t kFaultsInPeriod = 256;
constexpr uint64_t kPagesForEachFault = 32;
constexpr Duration kLongestPeriod = 500ms;
constexpr uint64_t kFewestFaults = 16;
/// A hit takes about a quarter as long as a fetch. The rest is a margin.
constexpr double kHitsForEachCaused = 1.5;
constexpr double kLeastShareOfFaults = 0.6;
/// A set stops compressing when this many more pages have failed than a success makes up for, and
/// tries a few again at each review.
constexpr int kMaxFailures = 64;
constexpr int kWorthOfSuccess = 3;
constexpr int kRetries = 4;
/// Meanwhile it asks for the bytes of one page in this many, since each could have been a patch.
constexpr uint64_t kPagesForEachRetry = 32;
constexpr int kDropsAtOnce = 128;
/// A frame, and a page of tables.
constexpr size_t kMostPagesForACopy = 2;

}  // namespace

class CompressedTier::Set : public PrivateSet {
 public:
  Set(CompressedTier& tier, std::unique_ptr<PrivateSet> behind)
      : tier_(tier), behind_(std::move(behind)) {
    tier_.sets_.insert(this);
  }

  ~Set() override {
    tier_.sets_.erase(this);
    if (!copies_) return;
    const size_t frames = copies_->shelves.frames();
    copies_->shelves.abandon(tier_.abandoned_);
    copies_.reset();
    settle();
    tier_.count(static_cast<ptrdiff_t>(frames));
    tier_.trim_.soon();
  }

  // A page that nobody waits for may never be installed, so its copy stays.
  void fetch(PageIndex index, Urgency urgency, FetchDone done) override {
    const Bytes packed = find(index);
    if (packed.empty()) {
      hide(index, false);
      if (urgency == Urgency::fault) tier_.faulted(false, left_lately(index));
      return behind_->fetch(index, urgency, std::move(done));
    }
    std::array<std::byte, kPageBytes> page;  // NOLINT(*-member-init)
    PageCodec::expand(packed, page);
    ++tier_.hits_;
    if (urgency == Urgency::fault) {
      tier_.faulted(true, left_lately(index));
      erase(index);
    }
    done({.outcome = Outcome::local, .bytes = page});
  }

  void hurry(PageIndex index) override { behind_->hurry(index); }
  size_t lent_pages() const override { return behind_->lent_pages(); }

  void fetch_lines(std::span<LineRequest> requests,
                   const std::shared_ptr<LineReceiver>& receiver) override {
    behind_->fetch_lines(requests, receiver);
  }

  // A page that is kept here is quicker had through the loop.
  std::shared_ptr<Locators> locators() override { return locators_ = behind_->locators(); }
  void fetched_by_shards(std::span<const ShardFetch> fetches) override {
    behind_->fetched_by_shards(fetches);
  }

  bool wants_bytes(PageIndex index) override {
    const bool is_worth_asking = failures_ < kMaxFailures - kRetries ||
                                 mix(index ^ reviews_ << 32U) % kPagesForEachRetry == 0;
    return (is_worth_asking && would_keep(index)) || behind_->wants_bytes(index);
  }

  void evicted(PageIndex index, Frame frame, Age age) override {
    if (frame && would_keep(index)) keep(index, frame.bytes());
    if (copies_) {
      if (has_room()) copies_->left_at[index] = ++tier_.evictions_;
      settle();
      tier_.trim();
    }
    behind_->evicted(index, std::move(frame), age);
  }

  void at_home(PageIndex index) override { behind_->at_home(index); }
  void on_disk(PageIndex first, PageIndex count) override { behind_->on_disk(first, count); }

  void forget(PageIndex index) override {
    erase(index);
    behind_->forget(index);
  }

  size_t pages() const { return pages_; }
  void try_again() {
    failures_ = std::min(failures_, kMaxFailures - kRetries);
    ++reviews_;
  }

  /// It has pages.
  void drop_some() {
    copies_->shelves.empty() ? copies_.reset() : copies_->shelves.erase_any(tier_.random_);
    settle();
  }

 private:
  struct Copies {
    Shelves shelves;
    /// The tier's count of evictions when each page last left.
    SparseArray<uint32_t> left_at;
  };

  Bytes find(PageIndex index) const { return copies_ ? copies_->shelves.find(index) : Bytes(); }

  bool would_keep(PageIndex index) const {
    return tier_.pays_ && failures_ < kMaxFailures && find(index).empty();
  }

  // The victim keeps its frame until a lender has answered, so the copy needs room of its own.
  bool has_room() const { return tier_.memory_.can_spare_frames(kMostPagesForACopy); }

  void keep(PageIndex index, Bytes page) {
    if (!has_room()) return;
    std::array<std::byte, Shelves::kMaxBytes> packed;  // NOLINT(*-member-init)
    const size_t bytes = codec_.compress(page, packed);
    failures_ = bytes == 0 ? failures_ + 1 : std::max(failures_ - kWorthOfSuccess, 0);
    if (bytes == 0) return;
    if (!copies_) copies_.emplace(Copies{Shelves(tier_.memory_)});
    copies_->shelves.put(index, std::span(packed).first(bytes));
    hide(index, true);
  }

  void hide(PageIndex index, bool is_hidden) {
    if (locators_) locators_->hide(index, is_hidden);
  }

  void erase(PageIndex index) {
    hide(index, false);
    if (!copies_) return;
    copies_->shelves.erase(index);
    settle();
  }

  bool left_lately(PageIndex index) const {
    const uint32_t* left_at = copies_ ? copies_->left_at.find(index) : nullptr;
    return left_at != nullptr && *left_at != 0 && tier_.evictions_ - *left_at < tier_.pages_;
  }

  // Frames charge themselves, and the tables are charged here. Two of their chunks make a page.
  void settle() {
    const size_t tables =
        copies_ ? (copies_->shelves.table_chunks() + copies_->left_at.chunks() + 1) / 2 : 0;
    if (tables > table_pages_) tier_.memory_.force_charge(tables - table_pages_);
    if (tables < table_pages_) tier_.memory_.release(table_pages_ - tables);
    table_pages_ = tables;
    const size_t pages = tables + (copies_ ? copies_->shelves.frames() : 0);
    tier_.count(static_cast<ptrdiff_t>(pages - std::exchange(pages_, pages)));
  }

  CompressedTier& tier_;
  std::unique_ptr<PrivateSet> behind_;
  std::shared_ptr<Locators> locators_;
  PageCodec codec_;
  std::optional<Copies> copies_;
  size_t pages_ = 0;
  size_t table_pages_ = 0;
  int failures_ = 0;
  uint64_t reviews_ = 0;
};

CompressedTier::CompressedTier(Timers& timers, Memory& memory, SetOpener& behind, Hooks hooks)
    : memory_(memory),
      behind_(behind),
      hooks_(std::move(hooks)),
      review_(timers, [this] { review(); }),
      trim_(timers, [this] { trim(); }) {}

CompressedTier::~CompressedTier() = default;

std::unique_ptr<PrivateSet> CompressedTier::open(Backing& backing) {
  return std::make_unique<Set>(*this, behind_.open(backing));
}

void CompressedTier::count(ptrdiff_t pages) {
  if (pages == 0) return;
  pages_ += static_cast<size_t>(pages);
  hooks_.grew(pages);
}

void CompressedTier::faulted(bool hit, bool caused) {
  period_.hits += hit ? 1 : 0;
  period_.caused += caused ? 1 : 0;
  if (!review_.running()) review_.start_in(kLongestPeriod);
  if (++period_.faults == std::max(kFaultsInPeriod, memory_.limit() / kPagesForEachFault))
    review_.soon();
}

void CompressedTier::review() {
  const uint64_t fetched = hooks_.fetched() + hits_;
  const Period past = std::exchange(period_, {.fetched_before = fetched});
  const auto at_least = [](uint64_t count, double times, uint64_t other) {
    return static_cast<double>(count) >= times * static_cast<double>(other);
  };
  pays_ = past.faults >= kFewestFaults &&
          at_least(past.faults, kLeastShareOfFaults, fetched - past.fetched_before) &&
          at_least(past.hits, kHitsForEachCaused, past.caused);
  budget_ =
      pays_ ? std::min(memory_.tuning().compressed_tier, Shelves::kMaxFrames) : pages_ * 7 / 8;
  for (Set* set : sets_) set->try_again();
  if (pays_ || pages_ > 0) review_.start_in(kLongestPeriod);
  trim();
}

void CompressedTier::trim() {
  for (int left = kDropsAtOnce; !abandoned_.empty() || pages_ > budget_; --left) {
    if (left == 0) return trim_.start_in(100us);
    if (abandoned_.empty()) {
      (*std::ranges::max_element(sets_, {}, &Set::pages))->drop_some();
      continue;
    }
    abandoned_.back().pop_back();
    if (abandoned_.back().empty()) abandoned_.pop_back();
    count(-1);
  }
}

}  // namespace pagelend
