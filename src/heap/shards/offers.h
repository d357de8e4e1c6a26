#pragma once

#include <array>
#include <atomic>
#include <memory>
#include <optional>
#include <vector>

#include "core/owner/locators.h"
#include "heap/paging/process_memory.h"

namespace pagelend::pager {

class Image;
class ImagePages;

/// The absent pages of one process that its shards may load, by their addresses. A page goes
/// through these states, each by one atomic change, so neither side waits for the other:
///
///     none --offer--> offered --claim--> claimed --commit--> committed --heard--> none
///
/// The loop offers, and hears of the install. Until the commit it can take the page back at any
/// time, which it does before it loads the page, and before the page gets other content.
///
/// A page of an image may keep its offer while it counts as resident, since to map it again does no
/// harm. One that a shard leaves committed has a pin in the image, which the loop takes out.
class Offers {
 public:
  enum class State : uint8_t { none, offered, claimed, committed };
  struct Offer {
    /// In its source.
    PageIndex index = 0;
    uint8_t source = 0;
    /// Of the claim. A shard does not use it again before that claim has ended, so one that has
    /// been taken back stays void, whatever becomes of the page.
    uint8_t ticket = 0;
    State state = State::none;
    uint8_t lane : 3 = 0;
    /// The page starts in the middle of 8 KB.
    uint8_t is_halfway : 1 = 0;
    uint8_t is_read_only : 1 = 0;
    /// The loop has charged for it, and waits for it.
    uint8_t is_ordered : 1 = 0;
    /// It is to arrive writable.
    uint8_t is_written : 1 = 0;
    /// The index is a slot of PublishedPatches.
    uint8_t is_patched : 1 = 0;
  };
  static_assert(sizeof(Offer) == 8 && std::has_unique_object_representations_v<Offer>);

  struct Source {
    std::shared_ptr<const Locators> locators;
    /// These two are set if its pages go into an image. Only the loop uses the second.
    std::shared_ptr<ImagePages> pages;
    std::weak_ptr<Image> image;
  };

  /// A page's entry. It lasts as long as the table.
  class Entry {
   public:
    Entry() = default;
    Entry(std::atomic<Offer>& word, Range page) : word_(&word), page_(page) {}
    explicit operator bool() const { return word_ != nullptr; }
    Range page() const { return page_; }
    Offer get() const { return word_ != nullptr ? word_->load() : Offer{}; }

    /// For a shard. False if the entry is no longer as `seen`.
    [[nodiscard]] bool claim(Offer seen, uint8_t ticket) const;
    /// Once the bytes have been checked. Nothing if the loop has taken the page back.
    std::optional<Offer> commit(uint8_t ticket) const;
    /// Ends a claim that has installed nothing, whether or not it was committed or taken back.
    void give_up(uint8_t ticket) const;

    /// For the loop. False if the page is committed: news of it then follows.
    [[nodiscard]] bool take_back() const;
    /// Gives the state that the page had. It changes nothing in one that is none or committed.
    State order(bool is_written) const;
    void heard() const { word_->store({}); }

   private:
    /// Changes the entry for as long as `edit` gives true, and gives what it was.
    template <class Edit>
    Offer change(Edit edit) const;

    std::atomic<Offer>* word_ = nullptr;
    Range page_;
  };

  /// For any thread. Empty unless the page at this address has an offer, in whatever state.
  Entry find(uintptr_t address) const;
  /// Brings that into the processor's cache.
  void expect(uintptr_t address) const { __builtin_prefetch(word_of(address / kPageBytes)); }
  const Source& source_of(Offer offer) const { return sources_.at(offer.source); }
  /// Whether its image has the page, so that it only needs mapping.
  bool is_at_hand(Offer offer) const;

  // The rest is for the loop.

  /// Nothing if there are too many.
  std::optional<uint8_t> number_of(const Source& source);
  /// For a whole page. It does nothing if that has an offer.
  void offer(uintptr_t origin, Offer offer);
  /// Takes back all that overlap the range. False if one is committed.
  [[nodiscard]] bool take_back(Range range);
  size_t bytes() const;

 private:
  static constexpr size_t kLeafPages = 128;
  static constexpr size_t kFanOut = 512;
  static constexpr size_t kLevels = 3;
  using Leaf = std::array<std::atomic<Offer>, kLeafPages>;
  /// It points to branches, or at the last level to leaves.
  using Branch = std::array<std::atomic<void*>, kFanOut>;

  /// How many pages lie under each link of a branch at this level. The root's is the highest.
  static constexpr uint64_t pages_under(size_t level) { return kLeafPages << (9 * level); }
  /// Null if it has no leaf. `skip` is then set to how many pages around it have none.
  std::atomic<Offer>* word_of(uint64_t number, uint64_t* skip = nullptr) const;

  Branch root_{};
  std::array<Source, 256> sources_;
  std::vector<std::unique_ptr<Branch>> branches_;
  std::vector<std::unique_ptr<Leaf>> leaves_;
};

}  // namespace pagelend::pager
