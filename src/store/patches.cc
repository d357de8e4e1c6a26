#include "store/patches.h"

#include <cstring>

namespace pagelend {
namespace {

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
    if (const auto key = place.earlier->newest<kept::Patches>())
      use(std::make_shared<PublishedPatches>(key->tail()));
    if (bases_.end() > 0 && !published_)
      throw std::runtime_error("the key of its patches is missing");
    entries_.resize(bases_.end());
    for (Slot index = 0; index < bases_.end(); ++index)
      published_->set_base(kFirstSlot + index, bases_[index]);
  }
  pool_.members_.push_back(this);
}

bool Patches::has(Slot slot) const {
  if (slot >= kFirstSlot && slot - kFirstSlot >= entries_.size()) return false;
  return base_of(slot) == kZeros || scratch_.has(base_of(slot));
}

void Patches::expect(Slot slot) const {
  watches_.expect(slot);
  if (slot < kFirstSlot || slot - kFirstSlot >= entries_.size()) return;
  __builtin_prefetch(&entries_[slot - kFirstSlot]);
  patches_.expect(slot);
  published_->expect(slot);
}

void Patches::expect_watch(Slot before) const { bring_into_cache(watches_.find(before)); }

void Patches::expect_words(Slot before, const std::byte* page) const {
  const Bytes watched = watches_.find(before);
  if (watched.empty()) return;
  for (const size_t word : Words(watched.subspan(sizeof(Sketch))))
    __builtin_prefetch(page + word * kWordBytes, 0, 2);
}

Bytes Patches::key() const {
  return published_ && paid_ >= kLeastPaid ? published_->sketcher.key() : Bytes();
}

void Patches::finish_inheriting(const kept::Estate::Node& earlier) {
  for (auto index = static_cast<Slot>(entries_.size()); index-- > 0;) {
    if (entries_[index].references == 0) free_slots_.push_back(kFirstSlot + index);
  }
  Shelves::for_each(earlier, [&](Slot slot, Bytes patch) {
    // If the daemon died in `rebase`, the new base has these bytes already.
    if (slot >= kFirstSlot && has(slot) && entry_of(slot).references > 0 && patch_of(slot).empty())
      put_patch(slot, patch);
  });
  settle();
}

Patches::~Patches() {
  count_compressed(-compressed_bytes_);
  std::erase(pool_.members_, this);
  pool_.pages_ -= pages_;
  if (pages_ > 0) pool_.grew_(-static_cast<ptrdiff_t>(pages_));
}

// The resident page has the patch's bytes, and nobody else needs them.
bool Patches::follow_changes(Slot slot) {
  if (watches_.find(slot).empty()) return false;
  if (slot >= kFirstSlot && entry_of(slot).references == 1) erase_patch(slot);
  settle();
  return true;
}

std::optional<Patches::Slot> Patches::store(std::optional<Slot> before, Bytes page, Age age,
                                            const Sketcher::Result* sketched) {
  if (const auto slot = before ? store_changes(*before, page, age, sketched) : std::nullopt)
    return slot;
  const std::optional<Words> words = Words::not_zero(page, most_words());
  if (!words) return std::nullopt;
  return add(kZeros, mac_of(page, sketched), *words, page);
}

uint64_t Patches::mac_of(Bytes page, const Sketcher::Result* sketched) {
  return sketched != nullptr ? sketched->mac : sketcher()(page).mac;
}

std::optional<Patches::Slot> Patches::compress(Bytes page, const Sketcher::Result* sketched) {
  Patch::Room room;  // NOLINT(*-member-init)
  const Bytes packed = Patch::compress(mac_of(page, sketched), codec_, page, room);
  return packed.empty() ? std::nullopt : std::optional(add(kZeros, packed));
}

bool Patches::may_compress(bool is_clean) const {
  return pool_.compressed_bytes_ / kPageBytes < compressed_budget() / 16 * (is_clean ? 13 : 15);
}

std::optional<Patches::Slot> Patches::store_changes(Slot before, Bytes page, Age age,
                                                    const Sketcher::Result* sketched) {
  const Bytes watched = watches_.find(before);
  if (watched.empty()) return std::nullopt;
  const Sketcher::Result now = sketched != nullptr ? *sketched : sketcher()(page);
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
  return words->size() == 0 ? base : add(base, now.mac, *words, page);
}

Patches::Slot Patches::add(Slot base, uint64_t mac, const Words& words, Bytes page) {
  Patch::Room room;  // NOLINT(*-member-init)
  return add(base, Patch::pack(mac, words, page, room));
}

Patches::Slot Patches::add(Slot base, Bytes packed) {
  if (free_slots_.empty()) {
    free_slots_.push_back(kFirstSlot + static_cast<Slot>(entries_.size()));
    entries_.emplace_back();
  }
  const Slot slot = free_slots_.back();
  free_slots_.pop_back();
  entry_of(slot) = {.references = 1, .used = pool_.evictions_};
  published()->set_base(slot, base);
  bases_.set(slot - kFirstSlot, base);
  put_patch(slot, packed);
  settle();
  return slot;
}

void Patches::put_patch(Slot slot, Bytes packed) {
  patches_.put(slot, packed);
  entry_of(slot).is_compressed = Patch::is_compressed(packed);
  if (is_compressed(slot)) count_compressed(patch_of(slot).size());
}

void Patches::erase_patch(Slot slot) {
  if (is_compressed(slot)) count_compressed(-patch_of(slot).size());
  entry_of(slot).is_compressed = false;
  patches_.erase(slot);
}

void Patches::count_compressed(size_t more_bytes) {
  compressed_bytes_ += more_bytes;
  pool_.compressed_bytes_ += more_bytes;
}

void Patches::retain(Slot slot) {
  if (slot < kFirstSlot) return scratch_.retain(slot);
  // Only an entry that has been inherited is retained without a reference.
  if (entry_of(slot).references++ == 0 && base_of(slot) != kZeros) scratch_.retain(base_of(slot));
}

void Patches::release(Slot slot) {
  if (slot >= kFirstSlot && --entry_of(slot).references > 0) return;
  watches_.erase(slot);
  if (slot < kFirstSlot) return release_base(slot);
  erase_patch(slot);
  free_slots_.push_back(slot);
  release_base(base_of(slot));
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
  bring_into_cache(patch_of(slot));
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
    if (entry_of(slot).references == 0 || base_of(slot) != base)
      return done({.outcome = Outcome::superseded});
    entry_of(slot).used = pool_.evictions_;
  }
  const Bytes packed = patch_of(slot);
  const bool is_watched = slot == base || would_watch(slot);
  if (packed.empty() && !is_watched) return done(fetched);
  Fetched rebuilt = fetched;
  alignas(64) PageBytes copy;  // NOLINT(*-member-init)
  if (fetched.own_bytes.empty()) {
    std::memcpy(copy.data(), fetched.bytes.data(), kPageBytes);
    rebuilt.own_bytes = copy;
  }
  PageWatch seen;  // NOLINT(*-member-init)
  if (!Patch::apply(sketcher(), packed, rebuilt.own_bytes.first<kPageBytes>(), seen))
    return done({.outcome = Outcome::damaged});
  if (is_watched) watch(slot, seen);
  if (packed.empty()) return done(fetched);
  rebuilt.bytes = rebuilt.own_bytes;
  rebuilt.frame = nullptr;
  done(rebuilt);
}

// A lender that wants a patched page cannot be given its base, so the page becomes the base.
void Patches::evicted(Slot slot, Frame frame, Age age) {
  if (!watches_.find(slot).empty()) learn(false);
  watches_.erase(slot);
  settle();
  if (frame && !patch_of(slot).empty()) return rebase(slot, std::move(frame), age);
  if (base_of(slot) != kZeros) scratch_.pages().evicted(base_of(slot), std::move(frame), age);
}

// The patch goes last. Should the daemon die before, it changes nothing in the new base.
void Patches::rebase(Slot slot, Frame frame, Age age) {
  const Slot base = scratch_.store(std::move(frame), age);
  const Slot old = base_of(slot);
  published_->set_base(slot, base);
  bases_.set(slot - kFirstSlot, base);
  watches_.erase(slot);
  erase_patch(slot);
  release_base(old);
}

// It is not worth a read from the disk.
void Patches::write_out_if_unused() {
  if (entries_.empty()) return;
  const Slot slot = next_in_turn();
  if (pool_.evictions_ - entry_of(slot).used >= kMemoriesUnused * memory_.limit() &&
      !patch_of(slot).empty())
    write_out(slot, Urgency::guess);
}

void Patches::write_out_compressed() {
  if (compressed_bytes_ == 0) return;
  if (const Slot slot = next_in_turn(); is_compressed(slot)) write_out(slot, Urgency::guess);
}

// No memory can be waited for, since the patches may have it all. One page may always go ahead.
bool Patches::shed() {
  const auto has_excess = [this] {
    return !patches_.empty() && (uncompressed_pages() > budget() ||
                                 pool_.pages_ - uncompressed_pages() > compressed_budget());
  };
  least_own_ = std::min(least_own_, memory_.own());
  const size_t ceiling = std::max(least_own_ + kSheddingPages, memory_.limit());
  size_t room = std::clamp<size_t>(ceiling - std::min(ceiling, memory_.own()), 1, kSheddingPages);
  room -= std::min(room, writing_out_);
  for (size_t looks = 0; looks < kLooksToShed && room > 0 && has_excess(); ++looks) {
    const Slot slot = next_in_turn();
    if (patch_of(slot).empty()) continue;
    --room;
    write_out(slot, Urgency::ahead);
  }
  return has_excess();
}

void Patches::write_out(Slot slot, Urgency urgency) {
  ++writing_out_;
  fetch(slot, urgency, [this, slot, urgency](const Fetched& fetched) {
    --writing_out_;
    if (fetched.bytes.empty() || patch_of(slot).empty()) return;
    // Nothing has been charged for its frame.
    if (urgency == Urgency::guess && !memory_.can_spare_frame()) return;
    rebase(slot, memory_.copy_to_frame(fetched.bytes), 0);
  });
}

void Patches::use(std::shared_ptr<PublishedPatches> published) {
  published_ = std::move(published);
  key_ = {owner_, {}, published_->sketcher.key()};
}

const std::shared_ptr<PublishedPatches>& Patches::published() {
  if (!published_) use(std::make_shared<PublishedPatches>());
  return published_;
}

bool Patches::would_watch(Slot slot) {
  return base_of(slot) != kZeros && (paid_ >= kLeastPaid || ++unwatched_ % kTrialPeriod == 0);
}

// If the patch has been written out meanwhile, the watch only names more words than it need.
void Patches::fetched(Slot slot, const PageWatch* watch) {
  if (slot >= kFirstSlot) entry_of(slot).used = pool_.evictions_;
  if (watch != nullptr) this->watch(slot, *watch);
}

uint32_t Patches::watch_period() const {
  if (most_words() == 0) return 0;
  return paid_ >= kLeastPaid ? 1 : kTrialPeriod;
}

// Nothing has been charged for its frame.
void Patches::watch(Slot slot, const PageWatch& watch) {
  if (most_words() == 0 || !memory_.can_spare_frame()) return;
  watches_.erase(slot);
  watches_.put(slot, watch.bytes());
  settle();
}

size_t Patches::budget() const {
  return std::min(memory_.tuning().patch_pool, Shelves::kMaxFrames / 2);
}

size_t Patches::compressed_budget() const {
  return std::min(memory_.tuning().compressed_pool, Shelves::kMaxFrames / 2);
}

size_t Patches::uncompressed_pages() const {
  return pool_.pages_ - std::min(pool_.pages_, pool_.compressed_bytes_ / kPageBytes);
}

// As the pool fills, only ever smaller patches are made, which save the most for their memory.
size_t Patches::most_words() const {
  const size_t room = budget() - std::min(budget(), uncompressed_pages());
  return room == 0 ? 0 : std::min(Words::kMost, 2 * Words::kMost * room / budget());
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
