#pragma once

#include <mutex>
#include <shared_mutex>
#include <unordered_map>
#include <utility>

#include "core/base/brief_lock.h"
#include "core/base/cipher.h"
#include "core/base/run_table.h"
#include "core/lender/age_queues.h"
#include "core/lender/messages.h"
#include "core/memory/dense_arena.h"
#include "core/memory/memory.h"

namespace pagelend {

/// Other nodes' encrypted pages, by set and index, in order of last use. It keeps the ledger's
/// count of hosted pages; whether there is room for one is the caller's business. The kernel may
/// take any page's bytes, which then fail their reader's check.
class HostedPages {
 public:
  struct Key {
    SetId set;
    PageIndex index = 0;
  };
  /// The ciphertext and the tag. They last until the next change.
  using Encrypted = std::array<Bytes, 2>;

  /// Which of the ledger's counts it keeps.
  enum class Kind : uint8_t { hosted, replicas };

  HostedPages(Timers& timers, Memory& memory, Kind kind = Kind::hosted);

  /// A page has been stored, or else is about to be erased or replaced. It must change no page.
  std::function<void(const Key&, bool stored)> changed;
  /// The same for a page that is about to be erased.
  std::function<void(const Key&)> erasing;

  /// While another thread holds this, it may find pages and lines, and read their bytes.
  std::shared_lock<BriefLock> lock_for_reading() const { return std::shared_lock(lock_); }
  /// Each change does this by itself. Doing it around many saves waiting for readers each time.
  std::unique_lock<BriefLock> keep_readers_out() const {
    return lock_.has_writer() ? std::unique_lock<BriefLock>() : std::unique_lock(lock_);
  }

  /// Replaces any page of that name. Without the tags of its lines, only the whole page is of use.
  void put(const Key& key, Bytes encrypted, Age age);
  /// Counts as a use, and as this many fetches.
  std::optional<Encrypted> get(const Key& key, size_t fetches = 0);
  /// A line and its tag. This does not count as a use.
  std::optional<Encrypted> line(const SetId& set, LineName name) const;
  /// Starts to load what `line` will read of the tables.
  void expect_lines(const SetId& set, std::span<const LineName> names) const;
  /// A page that is here, in the form that `put` takes. This does not count as a use either.
  std::array<Bytes, 3> as_stored(const Key& key) const;
  /// The same, in one piece.
  void copy(const Key& key, std::vector<std::byte>& page) const;
  /// Those that are here count as having been unused for that long.
  void redate(const SetId& set, RunMask pages, Age age);
  Age age(const Key& key) const { return queues_.age(find(key).value(), timers_.now()); }
  /// Pinned pages count in no age, and are the oldest only where there are no others.
  void pin(const SetId& set, uint32_t run, bool pinned);
  bool is_pinned(const Key& key) const { return queues_.is_pinned(find(key).value()); }
  bool contains(const Key& key) const { return find(key).has_value(); }
  bool erase(const Key& key);
  /// Erases whole runs of the set until `pages` are gone. True if none is left.
  bool erase_some(const SetId& set, size_t pages);

  /// The page that has gone unused for longest, and for how long.
  std::optional<std::pair<Key, Age>> oldest() const;
  /// The page whose memory is the quickest to return to the machine.
  std::optional<Key> outermost();
  /// Does to that many outermost pages what the kernel may do to any.
  void wipe_outermost(size_t pages) { arena_.wipe_last(pages); }
  /// As in DenseArena.
  void let_fork_copy() const { arena_.let_fork_copy(); }
  void give_away(const std::function<bool(const Key&)>& visit) const {
    arena_.give_away([&](Arena::Cell cell) { return visit(key_of(cell)); });
  }
  /// The last daemon's courier still has this many, which count in the ledger too.
  void expect(size_t pages) {
    expected_ = pages;
    count();
  }
  size_t expected() const { return expected_; }

  size_t stored_bytes() const { return memory_.hosted_page_bytes(); }
  size_t size() const { return size_; }
  size_t size(const SetId& set) const;
  /// Which pages of the run are here, as in RunMask.
  uint32_t mask(const SetId& set, uint32_t run) const;
  /// Whether the kernel has taken any of them.
  bool is_wiped(const SetId& set, uint32_t run) const;
  /// Up to `limit` of the set's runs, in order, from `first` on.
  std::vector<RunMask> runs(const SetId& set, size_t limit, uint32_t first = 0) const;
  std::optional<uint32_t> last_run(const SetId& set) const;
  AgeHistogram ages() const { return queues_.histogram(timers_.now()); }
  /// The fetches since the last call, by the age that their page had reached.
  AgeHistogram take_fetches() { return std::exchange(fetches_, {}); }

 private:
  using RunId = uint32_t;
  struct Set {
    RunTable<RunId> runs;
    size_t pages = 0;
  };
  using Sets = std::unordered_map<SetId, Set, Hash>;
  struct Run {
    Sets::value_type* set = nullptr;
    RunMask mask;
    std::array<Arena::Cell, kRunPages> cells{};
  };
  struct Page {
    std::array<std::byte, kTagBytes> tag;
    uint32_t run : 27;
    uint32_t position : 5;
  };

  std::optional<RunId> find_run(const SetId& set, uint32_t run) const;
  std::optional<Arena::Cell> find(const Key& key) const;
  void add(const Key& key, Arena::Cell cell);
  void erase(Arena::Cell cell);
  void requeue(Arena::Cell cell, Age age);
  void moved(Arena::Cell from, Arena::Cell to);
  void count();
  Key key_of(Arena::Cell cell) const;

  Timers& timers_;
  Memory& memory_;
  Kind kind_;
  DenseArena arena_;
  Sets sets_;
  std::deque<Run> runs_;
  std::vector<RunId> free_runs_;
  std::deque<Page> pages_;
  AgeQueues queues_;
  AgeHistogram fetches_;
  size_t size_ = 0;
  mutable BriefLock lock_;
  size_t expected_ = 0;
};

}  // namespace pagelend
