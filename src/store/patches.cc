#include "store/patches.h"

#include <cstring>

namespace pagelend {
namespace {

/// Patches and sketches cannot be evicted, so they get at most this part of the node.
constexpr size_t kPoolPart = 8;
/// A patch costs its size in memory for as long as its page is away. A third of a page is the most.
constexpr size_t kMaxBlocks = 84;
/// A sketch takes a 28th of a page, so pages are watched only while this share of them pay.
constexpr double kLeastPaid = 0.25;
constexpr double kOutcomesRecalled = 128;
/// Even when they do not, one in this many is, or nothing would show that they now would.
constexpr uint32_t kTrialPeriod = 64;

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

}  // namespace

Patches::~Patches() {
  pool_.pages -= pages_;
  if (pages_ > 0) pool_.grew(-static_cast<ptrdiff_t>(pages_));
}

// The resident page has the patch's bytes, and nobody else needs them.
bool Patches::follow_changes(Slot slot) {
  if (watches_.find(slot).empty()) return false;
  if (slot >= kFirstSlot && entry_of(slot).references == 1) patches_.erase(slot);
  settle();
  return true;
}

std::optional<Patches::Slot> Patches::store(Slot before, Bytes page, Age age) {
  const Bytes found = watches_.find(before);
  if (found.empty()) return std::nullopt;
  const auto watch = read_record<Watch>(found);
  watches_.erase(before);
  const Sketcher::Result now = (*sketcher_)(page);
  const Blocks blocks = watch.patched | now.sketch.changes_since(watch.sketch);
  const Slot base = base_of(before);
  // A base that no lender has would have to be pushed, and its bytes are gone.
  const bool pays = blocks.count() <= most_blocks() && !scratch_.pages().wants_bytes(base);
  learn(pays);
  settle();
  if (!pays) return std::nullopt;
  scratch_.retain(base);
  scratch_.pages().evicted(base, {}, age);
  if (blocks.none()) return base;
  if (free_slots_.empty()) {
    free_slots_.push_back(kFirstSlot + static_cast<Slot>(entries_.size()));
    entries_.emplace_back();
  }
  const Slot slot = free_slots_.back();
  free_slots_.pop_back();
  entry_of(slot) = {base, 1};
  put_patch(slot, {blocks, now.mac}, page);
  return slot;
}

void Patches::retain(Slot slot) {
  slot < kFirstSlot ? scratch_.retain(slot) : void(++entry_of(slot).references);
}

void Patches::release(Slot slot) {
  if (slot >= kFirstSlot && --entry_of(slot).references > 0) return;
  const Slot base = base_of(slot);
  // The number may come to mean another content.
  watches_.erase(base);
  if (slot != base) {
    watches_.erase(slot);
    patches_.erase(slot);
    free_slots_.push_back(slot);
  }
  settle();
  scratch_.release(base);
}

void Patches::fetch(Slot slot, Urgency urgency, FetchDone done) {
  const Slot base = base_of(slot);
  if (slot == base && !would_watch(slot))
    return scratch_.pages().fetch(slot, urgency, std::move(done));
  scratch_.pages().fetch(base, urgency,
                         [this, slot, base, done = std::move(done)](const Fetched& fetched) {
                           if (fetched.bytes.empty()) return done(fetched);
                           if (slot != base) return rebuild(slot, base, fetched, done);
                           watch(slot, {(*sketcher_)(fetched.bytes).sketch, {}});
                           done(fetched);
                         });
}

void Patches::rebuild(Slot slot, Slot base, Fetched fetched, const FetchDone& done) {
  const Bytes patch = patches_.find(slot);
  if (patch.empty() || entry_of(slot).base != base) return done({.outcome = Outcome::superseded});
  const auto header = read_record<PatchHeader>(patch);
  std::array<std::byte, kPageBytes> page;  // NOLINT(*-member-init)
  std::memcpy(page.data(), fetched.bytes.data(), kPageBytes);
  const std::byte* next = patch.data() + sizeof header;
  for_each_block(header.blocks, [&](size_t offset) {
    std::memcpy(&page[offset], std::exchange(next, next + kBlockBytes), kBlockBytes);
  });
  const Sketcher::Result rebuilt = (*sketcher_)(page);
  if (rebuilt.mac != header.mac) return done({.outcome = Outcome::damaged});
  if (would_watch(slot)) watch(slot, {rebuilt.sketch, header.blocks});
  fetched.bytes = page;
  fetched.frame = nullptr;
  done(fetched);
}

// A lender that wants the page cannot be given its base, so the page becomes the base.
void Patches::evicted(Slot slot, Frame frame, Age age) {
  if (!watches_.find(slot).empty()) learn(false);
  watches_.erase(slot);
  settle();
  if (slot < kFirstSlot || !frame)
    return scratch_.pages().evicted(base_of(slot), std::move(frame), age);
  const auto header = read_record<PatchHeader>(patches_.find(slot));
  if (header.blocks.none()) return scratch_.pages().evicted(base_of(slot), std::move(frame), age);
  patches_.erase(slot);
  put_patch(slot, {{}, header.mac}, {});
  const Slot old = std::exchange(entry_of(slot).base, scratch_.store(std::move(frame), age));
  watches_.erase(old);
  settle();
  scratch_.release(old);
}

bool Patches::would_watch(Slot slot) {
  if (paid_ < kLeastPaid && ++unwatched_ % kTrialPeriod != 0) return false;
  if (!sketcher_) sketcher_ = std::make_unique<Sketcher>();
  return watches_.find(slot).empty();
}

// Nothing has been charged for its frame, which must not take the node over its limit.
void Patches::watch(Slot slot, const Watch& watch) {
  if (most_blocks() == 0 || memory_.own() >= memory_.limit()) return;
  watches_.erase(slot);
  watches_.put(slot, std::as_bytes(std::span(&watch, 1)));
  settle();
}

void Patches::put_patch(Slot slot, const PatchHeader& header, Bytes page) {
  std::array<std::byte, sizeof header + kMaxBlocks * kBlockBytes> patch;  // NOLINT(*-member-init)
  std::memcpy(patch.data(), &header, sizeof header);
  size_t bytes = sizeof header;
  for_each_block(header.blocks, [&](size_t offset) {
    std::memcpy(&patch[std::exchange(bytes, bytes + kBlockBytes)], &page[offset], kBlockBytes);
  });
  patches_.put(slot, std::span(patch).first(bytes));
  settle();
}

// As the pool fills, only ever smaller patches are made, which save the most for their memory.
size_t Patches::most_blocks() const {
  const size_t budget = std::min(memory_.limit() / kPoolPart, Shelves::kMaxFrames / 2);
  if (pool_.pages >= budget) return 0;
  return std::min(kMaxBlocks, 2 * kMaxBlocks * (budget - pool_.pages) / budget);
}

void Patches::learn(bool paid) { paid_ += ((paid ? 1 : 0) - paid_) / kOutcomesRecalled; }

// The frames charge themselves.
void Patches::settle() {
  const size_t pages = watches_.frames() + patches_.frames();
  if (pages == pages_) return;
  const size_t more = pages - std::exchange(pages_, pages);
  pool_.pages += more;
  pool_.grew(static_cast<ptrdiff_t>(more));
}

}  // namespace pagelend
