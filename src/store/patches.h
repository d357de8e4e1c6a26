#pragma once

#include "core/base/pool.h"
#include "store/published_patches.h"
#include "store/scratch.h"
#include "store/shelves.h"

namespace pagelend {

/// Stands in front of a job's Scratch, and spares it the pages that have changed only a little.
/// Such a page is kept as the slot that it came from, whose copies on disk and at a lender stay as
/// they are, and a patch in this node's memory. So it leaves as cheaply as a clean page. A page
/// that is mostly zeros is a patch alone, and so is one that is kept compressed. A patch that stays
/// unused is written out after all.
///
/// Its slots are the Scratch's, and from kFirstSlot on its own. Core's thread only.
class Patches : public PageSet {
 public:
  using Slot = Scratch::Slot;
  static constexpr Slot kEndOfSlots = PublishedPatches::kZeros;
  static constexpr Slot kFirstSlot = PublishedPatches::kFirstSlot;

  /// What the patches of all jobs on a node share.
  class Pool {
   public:
    /// `grew` is called when they have taken that many more charged pages, or fewer.
    explicit Pool(std::function<void(ptrdiff_t pages)> grew) : grew_(std::move(grew)) {}

    size_t pages() const { return pages_; }
    /// Call it for every page that the node evicts, which is the clock by which patches age.
    void tick();

   private:
    friend class Patches;
    std::function<void(ptrdiff_t pages)> grew_;
    std::vector<Patches*> members_;
    size_t pages_ = 0;
    /// The part of them that compressed pages take.
    size_t compressed_bytes_ = 0;
    uint32_t evictions_ = 0;
  };

  Patches(Memory& memory, Scratch& scratch, Pool& pool, const kept::Place& place = {});
  Patches(const Patches&) = delete;
  Patches& operator=(const Patches&) = delete;
  ~Patches() override;

  /// A resident page of this slot is about to be written. If true, keep its reference for `store`,
  /// and never fetch by that reference again. Otherwise release it.
  bool follow_changes(Slot slot);
  /// Whether most pages whose changes were followed have lately left as patches.
  bool pay() const { return paid_ > 0.5; }
  /// Takes an evicted dirty page, and gives a slot with one reference, or nothing if it must be
  /// stored whole. `before` is its slot if its changes were followed, and is still to be released.
  /// It may have been `sketched` already, under `key`.
  std::optional<Slot> store(std::optional<Slot> before, Bytes page, Age age,
                            const Sketcher::Result* sketched = nullptr);
  /// The same for a page that is to stay in the node. Nothing if it does not shrink to half.
  std::optional<Slot> compress(Bytes page, const Sketcher::Result* sketched = nullptr);
  /// Whether the node has room for that. One that is clean needs more, since it could have left
  /// for nothing, and must be written if there is none next time.
  bool may_compress(bool is_clean) const;
  bool is_compressed(Slot slot) { return slot >= kFirstSlot && entry_of(slot).is_compressed; }
  size_t compressed_pages() const { return compressed_bytes_ / kPageBytes; }
  /// Call it for each page that the job evicts while compressed ones do not pay.
  void write_out_compressed();

  /// For whoever fetches and patches pages past this.
  const std::shared_ptr<PublishedPatches>& published();
  Slot base_of(Slot slot) const { return slot < kFirstSlot ? slot : published_->base_of(slot); }
  /// Call it for each of those. One page in `watch_period` is worth a watch, and none if that is 0.
  void fetched(Slot slot, const PageWatch* watch);
  uint32_t watch_period() const;

  /// Empty while sketches would be of little use.
  Bytes key() const;
  /// After `expect`, these bring what `store` reads into the processor's cache, one after the
  /// other.
  void expect_watch(Slot before) const;
  void expect_words(Slot before, const std::byte* page) const;

  /// As Pool::tick.
  void tick() { pool_.tick(); }

  void retain(Slot slot);
  void release(Slot slot);

  /// As in Scratch, whose own `finish_inheriting` comes after this one's.
  bool has(Slot slot) const;
  /// Brings the slot's entries into the processor's cache. The slot may be any number.
  void expect(Slot slot) const;
  void finish_inheriting(const kept::Estate::Node& earlier);
  /// An earlier daemon may have had more memory. This writes out some patches if the node has more
  /// than it may, and is to be called again until it gives false.
  bool shed();

  void fetch(Slot slot, Urgency urgency, FetchDone done) override;
  void hurry(Slot slot) override;
  void fetch_lines(std::span<LineRequest> requests,
                   const std::shared_ptr<LineReceiver>& receiver) override {
    const std::span<LineRequest> baseless = std::ranges::partition(
        requests, [](const LineRequest& request) { return request.page < kFirstSlot; });
    receiver->refuse(baseless);
    scratch_.pages().fetch_lines({requests.data(), baseless.data()}, receiver);
  }
  /// A slot with a patch is beyond the table.
  std::shared_ptr<Locators> locators() override { return scratch_.pages().locators(); }
  void fetched_by_shards(std::span<const ShardFetch> fetches) override {
    scratch_.pages().fetched_by_shards(fetches);
  }
  bool wants_bytes(Slot slot) override;
  void evicted(Slot slot, Frame frame, Age age) override;
  void at_home(Slot slot) override;

 private:
  static constexpr Slot kZeros = PublishedPatches::kZeros;

  /// It has no patch once that has been written out, or while only dirty pages refer to it.
  struct Entry {
    uint32_t references : 31 = 0;
    bool is_compressed : 1 = false;
    /// By the pool's clock.
    uint32_t used = 0;
  };

  /// A fetch whose base is on its way.
  struct Awaited {
    Handle handle;
    Slot slot = 0;
    Slot base = 0;
    FetchDone done;
  };

  Entry& entry_of(Slot slot) { return entries_[slot - kFirstSlot]; }
  std::optional<Slot> store_changes(Slot before, Bytes page, Age age,
                                    const Sketcher::Result* sketched);
  uint64_t mac_of(Bytes page, const Sketcher::Result* sketched);
  Slot add(Slot base, Bytes packed);
  Slot add(Slot base, uint64_t mac, const Words& words, Bytes page);
  /// Empty if it has none. It lasts until the next change.
  Bytes patch_of(Slot slot) const { return published_ ? published_->patch_of(slot) : Bytes(); }
  void put_patch(Slot slot, Bytes packed);
  void erase_patch(Slot slot);
  void count_compressed(size_t more_bytes);
  void rebuild(Slot slot, Slot base, const Fetched& fetched, const FetchDone& done);
  void rebase(Slot slot, Frame frame, Age age);
  void release_base(Slot base);
  Slot next_in_turn() { return kFirstSlot + static_cast<Slot>(++hand_ % entries_.size()); }
  void write_out_if_unused();
  void write_out(Slot slot, Urgency urgency);
  size_t budget() const;
  size_t compressed_budget() const;
  size_t uncompressed_pages() const;
  void use(std::shared_ptr<PublishedPatches> published);
  const Sketcher& sketcher() { return published()->sketcher; }
  bool would_watch(Slot slot);
  void watch(Slot slot, const PageWatch& watch);
  size_t most_words() const;
  void learn(bool paid);
  void settle();

  Memory& memory_;
  Scratch& scratch_;
  Pool& pool_;
  /// It has 8 KiB of key, which a job that fetches nothing does without.
  std::shared_ptr<PublishedPatches> published_;
  kept::Id owner_;
  kept::Record<kept::Patches> key_;
  /// Each entry's base, for the next daemon.
  kept::NumberArray<kept::Kind::patch_bases> bases_{owner_};
  std::deque<Entry> entries_;
  std::vector<Slot> free_slots_;
  pagelend::Pool<Awaited> awaited_{kRunPages};
  /// For a resident page, its PageWatch.
  Shelves watches_{memory_};
  Shelves patches_{memory_, owner_,
                   [this](Slot slot, Bytes packed) { published_->set_patch(slot, packed); }};
  PageCodec codec_;
  size_t compressed_bytes_ = 0;
  size_t pages_ = 0;
  /// Where the search for unused patches stands.
  size_t hand_ = 0;
  size_t writing_out_ = 0;
  /// The least memory that the node has used since patches began to be shed.
  size_t least_own_ = SIZE_MAX;
  /// The share of watched pages that have lately left as a patch.
  double paid_ = 1;
  uint32_t unwatched_ = 0;
};

}  // namespace pagelend
