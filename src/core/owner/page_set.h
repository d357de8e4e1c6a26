#pragma once

#include <cstring>
#include <functional>
#include <memory>

#include "core/base/ages.h"
#include "core/base/lines.h"
#include "core/memory/memory.h"
#include "core/owner/locators.h"

namespace pagelend {

enum class Urgency : uint8_t {
  /// Somebody waits for the page.
  fault,
  /// Read-ahead: it yields to faults on the disk, where neighbours are read together.
  ahead,
  /// A guess, not worth a disk read: answered `skipped` unless the page is in some node's memory.
  guess,
};

enum class Outcome : uint8_t {
  local,       ///< It was still in this node's memory.
  remote,      ///< From a lender.
  disk,        ///< From the backing store.
  skipped,     ///< No bytes: a guess would have needed the disk.
  superseded,  ///< No bytes: the page was forgotten meanwhile.
  damaged,     ///< No bytes: the disk failed, or what it returned did not pass its check.
};

struct Fetched {
  Outcome outcome = Outcome::damaged;
  /// The page, or empty. It lasts for the call.
  Bytes bytes;
  /// For `disk`: how long the fetch had waited when its read was handed to the disk.
  Duration before_disk{};
  /// The frame that `bytes` lie in, if they lie in one. Copying it saves copying them.
  const Frame* frame = nullptr;
  /// For `remote`: how many pages of the set that lender has.
  size_t hosted = 0;
  /// For `disk`: lenders have room for the set, and the disk was preferred as the quicker.
  bool could_borrow = false;
  /// The same as `bytes`, if nobody else will read them. The callback may then change them.
  MutableBytes own_bytes;
};

using FetchDone = std::function<void(const Fetched&)>;

struct LineRequest {
  PageIndex page = 0;
  uint8_t line = 0;
  /// `fault` leaves at once, `ahead` soon, and `guess` when others have had time to join it.
  Urgency urgency = Urgency::guess;
  /// Any thread may write the line here until the receiver, who keeps this memory, has heard of it.
  std::byte* into = nullptr;
  uint64_t cookie = 0;
};

class LineReceiver {
 public:
  enum class End : uint8_t {
    landed,   ///< It has passed its check, and is the page's present content.
    refused,  ///< No lender that answers is known to have it. That is said at once.
    lost,     ///< The lender lacks it or is silent, or the page or its set has gone meanwhile.
  };

  struct Result {
    uint64_t cookie;
    End end;
    bool is_notable;
  };

  virtual ~LineReceiver() = default;
  /// The thread that has written a line may ask this, while the bytes are in its cache.
  virtual bool is_notable(const LineRequest& /*landed*/) const { return false; }
  /// The line is asked for there. Any line of that page that passes its check under that name is
  /// right for as long as the page keeps its content.
  virtual void located(const LineRequest& /*request*/, const Locator& /*page*/) {}
  /// It must not use the set.
  virtual void ended(std::span<const Result> results) = 0;
  void end(std::span<const LineRequest> requests, End end) {
    for (const LineRequest& request : requests) ended({{{request.cookie, end, false}}});
  }
  void refuse(std::span<const LineRequest> requests) { end(requests, End::refused); }
};

/// Clean pages that a front door can get back after evicting them, from a lender or else from the
/// backing store. Destroying the set frees its lent copies, and pending fetches are never answered.
/// Do not destroy it from within one of its callbacks.
class PageSet {
 public:
  virtual ~PageSet() = default;

  /// Calls `done` once, perhaps before returning. The caller has charged memory for the page.
  /// Fetches made in one batch of events share messages and disk requests. Several may wait for one
  /// page, and the most urgent counts.
  virtual void fetch(PageIndex index, Urgency urgency, FetchDone done) = 0;

  /// Somebody now waits for a page that was fetched with less urgency.
  virtual void hurry(PageIndex index) = 0;

  /// Asks lenders for lines, which need no charge. The receiver hears of each once, perhaps before
  /// this returns. It may change and reorder the requests. They come in bulk so that their misses
  /// of the processor's caches overlap.
  virtual void fetch_lines(std::span<LineRequest> requests,
                           const std::shared_ptr<LineReceiver>& receiver) {
    receiver->refuse(requests);
  }

  /// Where shards can fetch its pages, or null. The first call has the table charged, made and
  /// filled, which takes moments. Any thread may keep it, also beyond the set's life.
  virtual std::shared_ptr<Locators> locators() { return nullptr; }
  /// Shards have asked for these pages by that table. Those that were found count as fetched, so
  /// leave out any that were not installed after all. The others need a `fetch` if they are wanted.
  virtual void fetched_by_shards(std::span<const ShardFetch> /*fetches*/) {}

  /// Whether `evicted` has a use for the page's bytes. If not, evicting it costs nothing.
  virtual bool wants_bytes(PageIndex index) = 0;

  /// The front door no longer has the page, which the backing store has, unchanged. `frame` holds
  /// it or is empty. `age` is the time since its last use.
  virtual void evicted(PageIndex index, Frame frame, Age age) = 0;
  /// The front door has the page from an earlier daemon, as if it had been fetched.
  virtual void at_home(PageIndex /*index*/) {}
  /// Its private pages that lenders hold.
  virtual size_t lent_pages() const { return 0; }
  /// About how many have it open, here and on other nodes, as far as its fetches have shown.
  virtual size_t readers() const { return 1; }
};

/// Pages that only this node reads. An index holds one content after another.
class PrivateSet : public PageSet {
 public:
  /// Says that these pages exist in the backing store and nowhere else: a mapped file, or a volume
  /// after a restart. A page also comes to exist by `evicted`.
  virtual void on_disk(PageIndex first, PageIndex count) = 0;

  /// The page's content is dead. Its version is lost, so no copy of it is ever accepted again, and
  /// its pending fetches are answered `superseded` before this returns. Call it before the index
  /// gets new content.
  virtual void forget(PageIndex index) = 0;
};

/// Opens sets. It outlives them, and each backing store outlives its set.
class SetOpener {
 public:
  virtual ~SetOpener() = default;
  virtual std::unique_ptr<PrivateSet> open(class Backing& backing) = 0;
};

}  // namespace pagelend
