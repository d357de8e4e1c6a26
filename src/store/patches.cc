#include "store/patches.h"

#include <bit>
#include <cstring>

namespace pagelend {
namespace {

/// A patch costs its size in memory for as long as its page is away. A third of a page is the most.
constexpr size_t kMaxWords = 270;
static_assert(kMaxWords <= Words::kMost);
/// A sketch takes a 28th of a page, so pages are watched only while this share of them pay.
constexpr double kLeastPaid = 0.25;
constexpr double kOutcomesRecalled = 128;
/// Even when they do not, one in this many is, or nothing would show that they now would.
constexpr uint32_t kTrialPeriod = 64;
/// A patch is written out when the node has evicted this many times its memory without using it.
constexpr uint32_t kMemoriesUnused = 3;
/// One is looked at for each so many evictions, which bounds the extra fetches and writes.
constexpr uint32_t kEvictionsForEachLook = 4;
/// Shedding needs this many pages beyond a full node's limit, and looks at this many slots a call.
constexpr size_t kSheddingPages = 128;
constexpr size_t kLooksToShed = 4096;

using PageBytes = std::array<std::byte, kPageBytes>;

}  // namespace

void Patches::Pool::tick() {
  if (++evictions_ % kEvictionsForEachLook != 0 || pages_ == 0) return;
  // Each member gets looks in proportion to its pages.
  size_t draw = mix(evictions_) % pages_;
  for (Patches* member : members_) {
    if (draw < member->pages_) return member->write_out_if_unused();
    draw -= member->pages_;
  }
}

Patches::Patches(Memory& memory, Scratch& scratch, Pool& pool, const kept::Place& place)
    : memory_(memory), scratch_(scratch), pool_(pool), owner_(place.owner) {
  if (place.earlier) {
    bases_.inherit(*place.earlier);
    for (Slot index = 0; index < bases_.end(); ++index) entries_.push_back({.base = bases_[index]});
    if (const auto key = place.earlier->newest<kept::Patches>())
      use(std::make_unique<Sketcher>(key->tail()));
  }
  pool_.members_.push_back(this);
}

bool Patches::has(Slot slot) const {
  if (slot >= kFirstSlot && slot - kFirstSlot >= entries_.size()) return false;
  const Slot base = slot < kFirstSlot ? slot : entries_[slot - kFirstSlot].base;
  return base == kZeros || scratch_.has(base);
}

void Patches::expect(Slot slot) const {
  if (slot < kFirstSlot || slot - kFirstSlot >= entries_.size()) return;
  __builtin_prefetch(&entries_[slot - kFirstSlot]);
  watches_.expect(slot);
  patches_.expect(slot);
}

void Patches::expect_watch(Slot before) const { bring_into_cache(watches_.find(before)); }

void Patches::expect_words(Slot before, const std::byte* page) const {
  const Bytes watched = watches_.find(before);
  if (watched.empty()) return;
  for (const size_t word : Words(watched.subspan(sizeof(Sketch))))
    __builtin_prefetch(page + word * kWordBytes, 0, 2);
}

Bytes Patches::key() const { return sketcher_ && paid_ >= kLeastPaid ? sketcher_->key() : Bytes(); }

void Patches::finish_inheriting(const kept::Estate::Node& earlier) {
  for (auto index = static_cast<Slot>(entries_.size()); index-- > 0;) {
    if (entries_[index].references == 0) free_slots_.push_back(kFirstSlot + index);
  }
  Shelves::for_each(earlier, [&](Slot slot, Bytes patch) {
    if (!sketcher_) throw std::runtime_error("the key of its patches is missing");
    if (!has(slot) || entry_of(slot).references == 0 || !patches_.find(slot).empty()) return;
    // If the daemon died in `rebase`, the new base has these bytes already.
    patches_.put(slot, patch);
  });
  settle();
}

Patches::~Patches() {
  std::erase(pool_.members_, this);
  pool_.pages_ -= pages_;
  if (pages_ > 0) pool_.grew_(-static_cast<ptrdiff_t>(pages_));
}

// The resident page has the patch's bytes, and nobody else needs them.
bool Patches::follow_changes(Slot slot) {
  if (watches_.find(slot).empty()) return false;
  if (slot >= kFirstSlot && entry_of(slot).references == 1) patches_.erase(slot);
  settle();
  return true;
}

std::optional<Patches::Slot> Patches::store(std::optional<Slot> before, Bytes page, Age age,
                                            const Sketcher::Result* sketched) {
  if (const auto slot = before ? store_changes(*before, page, age, sketched) : std::nullopt)
    return slot;
  const std::optional<Words> words = Words::not_zero(page, most_words());
  if (!words) return std::nullopt;
  return add(kZeros, {sketched != nullptr ? sketched->mac : sketch(page).mac}, *words, page);
}

std::optional<Patches::Slot> Patches::store_changes(Slot before, Bytes page, Age age,
                                                    const Sketcher::Result* sketched) {
  const Bytes watched = watches_.find(before);
  if (watched.empty()) return std::nullopt;
  const Sketcher::Result now = sketched != nullptr ? *sketched : sketch(page);
  Sketch fetched;  // NOLINT(*-member-init)
  std::memcpy(&fetched, watched.data(), sizeof fetched);
  const Words patched(watched.subspan(sizeof fetched));
  const std::optional<Words> words = patched.with(now.sketch.changes_since(fetched), most_words());
  if (words) {
    for (const size_t word : *words) __builtin_prefetch(&page[word * kWordBytes]);
  }
  watches_.erase(before);
  const Slot base = base_of(before);
  // A base that no lender has would have to be pushed, and its bytes are gone.
  const bool pays = words && !scratch_.pages().wants_bytes(base);
  learn(pays);
  settle();
  if (!pays) return std::nullopt;
  scratch_.retain(base);
  scratch_.pages().evicted(base, {}, age);
  return words->size() == 0 ? base : add(base, {now.mac}, *words, page);
}

Patches::Slot Patches::add(Slot base, const Patch::Check& check, const Words& words, Bytes page) {
  if (free_slots_.empty()) {
    free_slots_.push_back(kFirstSlot + static_cast<Slot>(entries_.size()));
    entries_.emplace_back();
  }
  const Slot slot = free_slots_.back();
  free_slots_.pop_back();
  entry_of(slot) = {base, 1, pool_.evictions_};
  bases_.set(slot - kFirstSlot, base);
  Patch::Room room;  // NOLINT(*-member-init)
  patches_.put(slot, Patch::pack(check, words, page, room));
  settle();
  return slot;
}

void Patches::retain(Slot slot) {
  if (slot < kFirstSlot) return scratch_.retain(slot);
  // Only an entry that has been inherited is retained without a reference.
  Entry& entry = entry_of(slot);
  if (entry.references++ == 0 && entry.base != kZeros) scratch_.retain(entry.base);
}

void Patches::release(Slot slot) {
  if (slot >= kFirstSlot && --entry_of(slot).references > 0) return;
  watches_.erase(slot);
  if (slot < kFirstSlot) return release_base(slot);
  patches_.erase(slot);
  free_slots_.push_back(slot);
  release_base(entry_of(slot).base);
}

// Its number may come to mean another content.
void Patches::release_base(Slot base) {
  if (base != kZeros && scratch_.references(base) == 1) watches_.erase(base);
  settle();
  if (base != kZeros) scratch_.release(base);
}

void Patches::fetch(Slot slot, Urgency urgency, FetchDone done) {
  const Slot base = base_of(slot);
  if (base == kZeros) {
    static constexpr PageBytes kZeroPage{};
    return rebuild(slot, base, {.outcome = Outcome::local, .bytes = kZeroPage}, done);
  }
  if (slot == base && !would_watch(slot)) {
    return scratch_.pages().fetch(slot, urgency, std::move(done));
  }
  // The patch has long left the processor's caches, and can come back while the page does.
  bring_into_cache(patches_.find(slot));
  Awaited& awaited = awaited_.make();
  awaited = {awaited.handle, slot, base, std::move(done)};
  scratch_.pages().fetch(base, urgency, [this, handle = awaited.handle](const Fetched& fetched) {
    const Awaited over = std::move(*awaited_.find(handle));
    awaited_.drop(handle);
    if (fetched.bytes.empty()) return over.done(fetched);
    rebuild(over.slot, over.base, fetched, over.done);
  });
}

void Patches::hurry(Slot slot) {
  if (base_of(slot) != kZeros) scratch_.pages().hurry(base_of(slot));
}

void Patches::at_home(Slot slot) {
  if (base_of(slot) != kZeros) scratch_.pages().at_home(base_of(slot));
}

bool Patches::wants_bytes(Slot slot) {
  return base_of(slot) != kZeros && scratch_.pages().wants_bytes(base_of(slot));
}

void Patches::rebuild(Slot slot, Slot base, const Fetched& fetched, const FetchDone& done) {
  if (slot != base) {
    Entry& entry = entry_of(slot);
    if (entry.references == 0 || entry.base != base) return done({.outcome = Outcome::superseded});
    entry.used = pool_.evictions_;
  }
  const Bytes packed = patches_.find(slot);
  const bool is_watched = slot == base || would_watch(slot);
  if (packed.empty() && !is_watched) return done(fetched);
  Rebuild own{.sketcher = &sketcher(), .patch = {packed.begin(), packed.end()}, .fetched = fetched};
  alignas(64) PageBytes copy;  // NOLINT(*-member-init)
  if (fetched.own_bytes.empty() && !packed.empty()) {
    std::memcpy(copy.data(), fetched.bytes.data(), kPageBytes);
    own.fetched.bytes = own.fetched.own_bytes = copy;
    own.fetched.frame = nullptr;
  }
  own.run();
  if (own.watch.empty()) return done({.outcome = Outcome::damaged});
  if (is_watched) watch(slot, own.watch);
  done(own.fetched);
}

// A lender that wants a patched page cannot be given its base, so the page becomes the base.
void Patches::evicted(Slot slot, Frame frame, Age age) {
  if (!watches_.find(slot).empty()) learn(false);
  watches_.erase(slot);
  settle();
  if (frame && !patches_.find(slot).empty()) return rebase(slot, std::move(frame), age);
  if (base_of(slot) != kZeros) scratch_.pages().evicted(base_of(slot), std::move(frame), age);
}

// The patch goes last. Should the daemon die before, it changes nothing in the new base.
void Patches::rebase(Slot slot, Frame frame, Age age) {
  const Slot base = scratch_.store(std::move(frame), age);
  bases_.set(slot - kFirstSlot, base);
  watches_.erase(slot);
  patches_.erase(slot);
  release_base(std::exchange(entry_of(slot).base, base));
}

// It is not worth a read from the disk.
void Patches::write_out_if_unused() {
  if (entries_.empty()) return;
  const Slot slot = kFirstSlot + static_cast<Slot>(++hand_ % entries_.size());
  if (pool_.evictions_ - entry_of(slot).used < kMemoriesUnused * memory_.limit() ||
      patches_.find(slot).empty()) {
    return;
  }
  write_out(slot, Urgency::guess);
}

// No memory can be waited for, since the patches may have it all. One page may always go ahead.
bool Patches::shed() {
  const auto has_excess = [this] { return !patches_.empty() && pool_.pages_ > budget(); };
  least_own_ = std::min(least_own_, memory_.own());
  const size_t ceiling = std::max(least_own_ + kSheddingPages, memory_.limit());
  size_t room = std::clamp<size_t>(ceiling - std::min(ceiling, memory_.own()), 1, kSheddingPages);
  room -= std::min(room, writing_out_);
  for (size_t looks = 0; looks < kLooksToShed && room > 0 && has_excess(); ++looks) {
    const Slot slot = kFirstSlot + static_cast<Slot>(++hand_ % entries_.size());
    if (patches_.find(slot).empty()) continue;
    --room;
    write_out(slot, Urgency::ahead);
  }
  return has_excess();
}

void Patches::write_out(Slot slot, Urgency urgency) {
  ++writing_out_;
  fetch(slot, urgency, [this, slot, urgency](const Fetched& fetched) {
    --writing_out_;
    if (fetched.bytes.empty() || patches_.find(slot).empty()) return;
    // Nothing has been charged for its frame.
    if (urgency == Urgency::guess && !memory_.can_spare_frame()) return;
    rebase(slot, memory_.copy_to_frame(fetched.bytes), 0);
  });
}

void Patches::use(std::unique_ptr<Sketcher> sketcher) {
  sketcher_ = std::move(sketcher);
  key_ = {owner_, {}, sketcher_->key()};
}

const Sketcher& Patches::sketcher() {
  if (!sketcher_) use(std::make_unique<Sketcher>());
  return *sketcher_;
}

bool Patches::would_watch(Slot slot) {
  return base_of(slot) != kZeros && (paid_ >= kLeastPaid || ++unwatched_ % kTrialPeriod == 0);
}

Patches::Slot Patches::lend(Slot slot, Rebuild& rebuild) {
  Entry& entry = entry_of(slot);
  entry.used = pool_.evictions_;
  scratch_.retain(entry.base);
  const Bytes packed = patches_.find(slot);
  rebuild.patch.assign(packed.begin(), packed.end());
  rebuild.slot = slot;
  rebuild.is_watched = would_watch(slot);
  return entry.base;
}

// The patch may have been written out meanwhile.
void Patches::watch_rebuilt(const Rebuild& rebuild, Slot base) {
  if (rebuild.is_watched && base_of(rebuild.slot) == base) watch(rebuild.slot, rebuild.watch);
}

uint32_t Patches::watch_period() const {
  if (most_words() == 0) return 0;
  return paid_ >= kLeastPaid ? 1 : kTrialPeriod;
}

void Patches::watch_fetched(Slot slot, const Sketch& sketch) {
  const struct {
    Sketch sketch;
    Words none;
  } watched{sketch, {}};
  watch(slot,
        std::as_bytes(std::span(&watched, 1)).first(sizeof sketch + watched.none.bytes().size()));
}

// Nothing has been charged for its frame.
void Patches::watch(Slot slot, Bytes watch) {
  if (most_words() == 0 || !memory_.can_spare_frame()) return;
  watches_.erase(slot);
  watches_.put(slot, watch);
  settle();
}

size_t Patches::budget() const {
  return std::min(memory_.tuning().patch_pool, Shelves::kMaxFrames / 2);
}

// As the pool fills, only ever smaller patches are made, which save the most for their memory.
size_t Patches::most_words() const {
  if (pool_.pages_ >= budget()) return 0;
  return std::min(kMaxWords, 2 * kMaxWords * (budget() - pool_.pages_) / budget());
}

void Patches::learn(bool paid) { paid_ += ((paid ? 1 : 0) - paid_) / kOutcomesRecalled; }

// The frames charge themselves.
void Patches::settle() {
  const size_t pages = watches_.frames() + patches_.frames();
  if (pages == pages_) return;
  const size_t more = pages - std::exchange(pages_, pages);
  pool_.pages_ += more;
  pool_.grew_(static_cast<ptrdiff_t>(more));
}

}  // namespace pagelend
