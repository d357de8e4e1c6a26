#pragma once

#include <tsl/robin_map.h>

#include <optional>
#include <vector>

#include "core/base/cipher.h"
#include "core/base/published_words.h"

namespace pagelend {

class Aliases;
class Sketcher;

/// Where a lender has a page. It lasts as long as the Locators that gave it.
struct Locator {
  PageName name;
  Peer lender;
  /// Any thread may decrypt with it.
  const std::shared_ptr<PageCipher>* cipher = nullptr;
  /// The page at this index was wanted, and the name is of another set's. That is as good only if
  /// it has this MAC.
  struct Alias {
    PageIndex index;
    const Sketcher* sketcher;
    uint64_t mac;
  };
  std::optional<Alias> alias;
};

/// What became of a shard's request for a page. The page's set hears of it.
struct ShardFetch {
  /// One is `lost` if its lender has answered a later request, and else `late`.
  enum class End : uint8_t { found, missing, rejected, lost, late };

  End end = End::late;
  PageIndex index = 0;
  uint64_t version = 0;
  Peer lender;
  /// These three say nothing without an answer. The last two are as in FetchedPages.
  Duration round_trip{};
  uint32_t room = 0;
  uint32_t hosted = 0;
  /// The index is that of an alias, and the rest is about the page that it stands for.
  bool is_of_alias = false;
};

/// A set's lent copies, for other threads to read. Only the loop writes, and nobody waits.
///
/// A copy is withdrawn before its index gets other content. So whoever knows that the index has
/// kept its content since before `find` gets that content or a miss, however stale the answer is.
class Locators {
 public:
  /// Each `pages_in_entry` neighbours have one lender and version.
  Locators(const SetId& set, std::shared_ptr<PageCipher> cipher, PageIndex pages_in_entry = 1)
      : set_(set), cipher_(std::move(cipher)), pages_in_entry_(pages_in_entry) {}

  /// For any thread, and any index.
  std::optional<Locator> find(PageIndex index) const;
  void expect(PageIndex index) const { entries_.expect(index / pages_in_entry_); }

  void publish(PageIndex index, const Peer& lender, uint64_t version);
  void withdraw(PageIndex index);
  /// All that has been published of that lender so far.
  void withdraw_at(const Peer& lender);
  /// While it is closed, no page is found.
  void set_closed(bool is_closed) {
    if (is_closed_ != is_closed) is_closed_ = is_closed;
  }
  /// From now on, a page of which nothing is published is looked for there. Call it once.
  void fall_back_on(std::shared_ptr<const Aliases> aliases) {
    aliases_ = (own_aliases_ = std::move(aliases)).get();
  }
  size_t bytes() const { return entries_.bytes() + places_.bytes(); }
  /// The most that it would take once that page has been published.
  size_t bytes_with(PageIndex index) const;

 private:
  /// A lender, and the high bits of versions. An entry has its number and the low bits.
  using Place = std::pair<Peer, uint64_t>;
  struct PlaceHash {
    size_t operator()(const Place& place) const { return Hash{}(place.first) ^ place.second; }
  };
  struct Use {
    Place place;
    size_t entries = 0;
  };

  /// Zero if there are too many.
  uint32_t number_of(const Place& place);
  void replace(PageIndex index, uint64_t copy);

  const SetId set_;
  const std::shared_ptr<PageCipher> cipher_;
  const PageIndex pages_in_entry_;
  std::atomic<bool> is_closed_ = false;
  std::shared_ptr<const Aliases> own_aliases_;
  std::atomic<const Aliases*> aliases_ = nullptr;
  PublishedWords entries_;
  PublishedWords places_;
  tsl::robin_map<Place, uint32_t, PlaceHash> numbers_;
  std::vector<Use> uses_{1};
  std::vector<uint32_t> free_numbers_;
};

}  // namespace pagelend
