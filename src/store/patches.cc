#include "store/patches.h"

#include <bit>
#include <cstring>

namespace pagelend {
namespace {

/// A patch costs its size in memory for as long as its page is away. A third of a page is the most.
constexpr size_t kMaxBlocks = 84;
constexpr size_t kBlocksInLine = kLineBytes / kBlockBytes;
/// All lines of a page may be amended after its patch has reached that size.
constexpr size_t kMaxAmendedBlocks =
    kMaxBlocks + kPageBytes / kLineBytes * Patches::kMaxAmendedInLine;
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

template <class Record>
Record read_record(Bytes bytes) {
  Record record;  // NOLINT(*-member-init)
  std::memcpy(&record, bytes.data(), sizeof record);
  return record;
}

/// Visits the offset of each block in its page.
template <class Visit>
void for_each_block(const Blocks& blocks, Visit visit) {
  for (size_t at = blocks._Find_first(); at < blocks.size(); at = blocks._Find_next(at)) {
    visit(at * kBlockBytes);
  }
}

/// How many of the blocks lie before this offset in the page.
size_t count_before(const Blocks& blocks, size_t offset) {
  return (blocks << (blocks.size() - offset / kBlockBytes)).count();
}

/// Gives up once there are more than `most`.
std::optional<Blocks> blocks_not_zero(Bytes page, size_t most) {
  constexpr std::array<std::byte, kBlockBytes> kZeroBlock{};
  Blocks blocks;
  for (size_t at = 0, count = 0; at < blocks.size(); ++at) {
    if (std::memcmp(&page[at * kBlockBytes], kZeroBlock.data(), kBlockBytes) == 0) continue;
    if (++count > most) return std::nullopt;
    blocks.set(at);
  }
  return blocks;
}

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
  if (slot >= kFirstSlot && slot - kFirstSlot < entries_.size())
    __builtin_prefetch(&entries_[slot - kFirstSlot]);
}

void Patches::finish_inheriting(const kept::Estate::Node& earlier) {
  for (auto index = static_cast<Slot>(entries_.size()); index-- > 0;) {
    if (entries_[index].references == 0) free_slots_.push_back(kFirstSlot + index);
  }
  Shelves::for_each(earlier, [this](Slot slot, Bytes patch) {
    if (!has(slot) || entry_of(slot).references == 0 || !patches_.find(slot).empty()) return;
    // The daemon may have died in `rebase`. The new base then has the patch's bytes already.
    const Slot base = entry_of(slot).base;
    if (header_of(slot, patch).relative_to.value_or(base) == base) patches_.put(slot, patch);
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

std::optional<Patches::Slot> Patches::store(std::optional<Slot> before, Bytes page, Age age) {
  if (const auto slot = before ? store_changes(*before, page, age) : std::nullopt) return slot;
  const std::optional<Blocks> blocks = blocks_not_zero(page, most_blocks());
  return blocks ? std::optional(add(kZeros, {*blocks, sketch(page).mac}, page)) : std::nullopt;
}

std::optional<Patches::Slot> Patches::store_changes(Slot before, Bytes page, Age age) {
  const Bytes found = watches_.find(before);
  if (found.empty()) return std::nullopt;
  const auto watch = read_record<Watch>(found);
  watches_.erase(before);
  const Sketcher::Result now = sketch(page);
  const Blocks blocks = watch.patched | now.sketch.changes_since(watch.sketch);
  const Slot base = base_of(before);
  // A base that no lender has would have to be pushed, and its bytes are gone.
  const bool pays = blocks.count() <= most_blocks() && !scratch_.pages().wants_bytes(base);
  learn(pays);
  settle();
  if (!pays) return std::nullopt;
  scratch_.retain(base);
  scratch_.pages().evicted(base, {}, age);
  return blocks.none() ? base : add(base, {blocks, now.mac}, page);
}

Patches::PatchHeader Patches::header_of(Slot slot, Bytes patch) {
  return patch.empty() ? PatchHeader{.relative_to = base_of(slot)}
                       : read_record<PatchHeader>(patch);
}

Patches::Line Patches::line_of(Slot slot, size_t line) {
  const Bytes patch = patches_.find(slot);
  const Blocks blocks = header_of(slot, patch).blocks;
  Line parts{.base = base_of(slot), .may_amend = blocks.count() < most_blocks()};
  for (size_t block = 0; block < kBlocksInLine; ++block) {
    if (blocks[line * kBlocksInLine + block]) parts.blocks |= 1U << block;
  }
  if (parts.blocks == 0) return parts;
  parts.bytes =
      patch.subspan(sizeof(PatchHeader) + count_before(blocks, line * kLineBytes) * kBlockBytes,
                    std::popcount(parts.blocks) * kBlockBytes);
  return parts;
}

std::optional<Patches::Slot> Patches::amend(Slot slot, size_t offset, Bytes before, Bytes after) {
  const Bytes old = patches_.find(slot);
  PatchHeader header = header_of(slot, old);
  const Bytes kept =
      old.empty() ? old : old.subspan(sizeof header, header.blocks.count() * kBlockBytes);
  const size_t head = count_before(header.blocks, offset) * kBlockBytes;
  const size_t tail = count_before(header.blocks, offset + kLineBytes) * kBlockBytes;
  for (size_t at = 0, next = head; at < kLineBytes; at += kBlockBytes) {
    const bool is_patched = header.blocks[(offset + at) / kBlockBytes];
    const std::byte* was =
        is_patched ? &kept[std::exchange(next, next + kBlockBytes)] : &before[at];
    if (std::memcmp(was, &after[at], kBlockBytes) == 0) continue;
    header.blocks.set((offset + at) / kBlockBytes);
    header.mac ^= sketcher().mac_of_block(offset + at, was) ^
                  sketcher().mac_of_block(offset + at, &after[at]);
  }
  if (header.blocks.count() > kMaxAmendedBlocks) return std::nullopt;

  std::array<std::byte, sizeof header + kMaxAmendedBlocks * kBlockBytes>
      patch;  // NOLINT(*-member-init)
  std::memcpy(patch.data(), &header, sizeof header);
  std::byte* end = std::copy_n(kept.data(), head, &patch[sizeof header]);
  for (size_t at = 0; at < kLineBytes; at += kBlockBytes) {
    if (header.blocks[(offset + at) / kBlockBytes]) end = std::copy_n(&after[at], kBlockBytes, end);
  }
  end = std::copy_n(kept.data() + tail, kept.size() - tail, end);
  const Slot base = base_of(slot);
  if (base != kZeros) scratch_.retain(base);
  return add(base, {patch.data(), end});
}

Patches::Slot Patches::add(Slot base, const PatchHeader& header, Bytes page) {
  std::array<std::byte, sizeof header + kMaxBlocks * kBlockBytes> patch;  // NOLINT(*-member-init)
  std::memcpy(patch.data(), &header, sizeof header);
  size_t bytes = sizeof header;
  for_each_block(header.blocks, [&](size_t offset) {
    std::memcpy(&patch[std::exchange(bytes, bytes + kBlockBytes)], &page[offset], kBlockBytes);
  });
  return add(base, std::span(patch).first(bytes));
}

Patches::Slot Patches::add(Slot base, Bytes patch) {
  if (free_slots_.empty()) {
    free_slots_.push_back(kFirstSlot + static_cast<Slot>(entries_.size()));
    entries_.emplace_back();
  }
  const Slot slot = free_slots_.back();
  free_slots_.pop_back();
  entry_of(slot) = {base, 1, pool_.evictions_};
  bases_.set(slot - kFirstSlot, base);
  patches_.put(slot, patch);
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
  if (slot < kFirstSlot) return release_base(slot);
  if (--entry_of(slot).references > 0) return;
  watches_.erase(slot);
  patches_.erase(slot);
  free_slots_.push_back(slot);
  release_base(entry_of(slot).base);
}

// Its number may come to mean another content.
void Patches::release_base(Slot base) {
  watches_.erase(base);
  settle();
  if (base != kZeros) scratch_.release(base);
}

void Patches::fetch(Slot slot, Urgency urgency, FetchDone done) {
  const Slot base = base_of(slot);
  if (base == kZeros) {
    static constexpr std::array<std::byte, kPageBytes> kZeroPage{};
    return rebuild(slot, base, {.outcome = Outcome::local, .bytes = kZeroPage}, done);
  }
  if (slot == base && !would_watch(slot)) {
    return scratch_.pages().fetch(slot, urgency, std::move(done));
  }
  // The patch has long left the processor's caches, and can come back while the page does.
  const Bytes patch = patches_.find(slot);
  for (size_t at = 0; at < patch.size(); at += 64) __builtin_prefetch(&patch[at], 0, 2);
  scratch_.pages().fetch(base, urgency,
                         [this, slot, base, done = std::move(done)](const Fetched& fetched) {
                           if (fetched.bytes.empty()) return done(fetched);
                           if (slot != base) return rebuild(slot, base, fetched, done);
                           watch(slot, {sketch(fetched.bytes).sketch, {}});
                           done(fetched);
                         });
}

void Patches::hurry(Slot slot) {
  if (base_of(slot) != kZeros) scratch_.pages().hurry(base_of(slot));
}

bool Patches::wants_bytes(Slot slot) {
  return base_of(slot) != kZeros && scratch_.pages().wants_bytes(base_of(slot));
}

void Patches::rebuild(Slot slot, Slot base, Fetched fetched, const FetchDone& done) {
  Entry& entry = entry_of(slot);
  if (entry.references == 0 || entry.base != base) return done({.outcome = Outcome::superseded});
  entry.used = pool_.evictions_;
  const Bytes patch = patches_.find(slot);
  if (patch.empty()) {
    if (would_watch(slot)) watch(slot, {sketch(fetched.bytes).sketch, {}});
    return done(fetched);
  }
  const auto header = read_record<PatchHeader>(patch);
  std::array<std::byte, kPageBytes> page;  // NOLINT(*-member-init)
  std::memcpy(page.data(), fetched.bytes.data(), kPageBytes);
  const std::byte* next = patch.data() + sizeof header;
  for_each_block(header.blocks, [&](size_t offset) {
    std::memcpy(&page[offset], std::exchange(next, next + kBlockBytes), kBlockBytes);
  });
  const Sketcher::Result rebuilt = sketch(page);
  const uint64_t mac = header.mac ^ (header.relative_to ? sketch(fetched.bytes).mac : 0);
  if (rebuilt.mac != mac) return done({.outcome = Outcome::damaged});
  if (would_watch(slot)) watch(slot, {rebuilt.sketch, header.blocks});
  fetched.bytes = page;
  fetched.frame = nullptr;
  done(fetched);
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

// Nothing has been charged for its frame.
void Patches::watch(Slot slot, const Watch& watch) {
  if (most_blocks() == 0 || !memory_.can_spare_frame()) return;
  watches_.erase(slot);
  watches_.put(slot, std::as_bytes(std::span(&watch, 1)));
  settle();
}

size_t Patches::budget() const {
  return std::min(memory_.tuning().patch_pool, Shelves::kMaxFrames / 2);
}

// As the pool fills, only ever smaller patches are made, which save the most for their memory.
size_t Patches::most_blocks() const {
  if (pool_.pages_ >= budget()) return 0;
  return std::min(kMaxBlocks, 2 * kMaxBlocks * (budget() - pool_.pages_) / budget());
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
