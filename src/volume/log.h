#pragma once

#include <deque>

#include "store/unwritten_slots.h"
#include "volume/cleaner.h"
#include "volume/contents.h"
#include "volume/log_writer.h"
#include "volume/reserve.h"

namespace pagelend::volume {

/// A page's new content, or pages that have become holes.
struct Change {
  PageIndex first = 0;
  PageIndex erased = 0;
  Frame frame;
};

/// What all of a node's volumes share.
struct Resources {
  /// Bounds the tables of volumes: they have data in at most this many times the node's memory.
  static constexpr size_t kMaxDataPerMemory = 128;
  /// Of the disk's free space, new data leaves this much and other writes half of it.
  static constexpr uint64_t kReserveBytes = uint64_t{64} << 20U;

  Timers& timers;
  Memory& memory;
  Disk& disk;
  SetOpener& opener;
  std::function<uint64_t()> free_disk_bytes = [] { return UINT64_MAX; };
  /// Brings `free_disk_bytes` up to date, and then calls its argument.
  std::function<void(std::function<void()>)> measure_disk = [](const auto& done) { done(); };
  /// Is told of each commit after its sync, and before any flush that it covers is answered.
  std::function<void(const std::string& name, CommitId)> committed = [](const auto&, CommitId) {};
  /// Gives a root the id of its next commit, which is higher than the last.
  std::function<void(const std::string& name, Root&)> number_commit = [](const auto&, Root& root) {
    root.id = root.id.next();
  };
  /// Is told of each change that a client makes, in their order.
  std::function<void(const std::string& name, const Root&, const Change&)> changed =
      [](const auto&...) {};
  /// Keeps those changes where the next daemon finds them, until they are saved.
  std::function<void(const std::string& name, DiskDone)> promise =
      [](const auto&, const DiskDone& done) { done({}); };
  /// Whether tables that nobody uses can be freed. If so, it calls its argument later.
  std::function<bool(std::function<void()>)> free_tables = [](const auto&) { return false; };
  /// Calls its last argument once a strict volume's witnesses have noted this synced root. Until
  /// then no flush that it covers is answered, and no other commit begins.
  std::function<void(const std::string& name, const Root&, std::function<void()>)> witness =
      [](const auto&, const Root&, const auto& noted) { noted(); };
  /// For a strict volume, as Quorum::await_round.
  std::function<void(const std::string& name, const Root&, std::function<void()>)> confirm_read =
      [](const auto&, const Root&, const auto& confirmed) { confirmed(); };
  /// The part of `free_disk_bytes` that this user's new data leaves to other users.
  std::function<uint64_t(uint32_t user)> others_disk_bytes = [](uint32_t) { return uint64_t{0}; };
  size_t unwritten_pages = 0;
  /// Those of them that are changed nodes of strict volumes.
  size_t strict_nodes = 0;
  /// Those of volumes that the disk has failed, and the last such error.
  size_t stuck_pages = 0;
  std::error_code failure;
  size_t leaves = 0;
  /// The memory that is charged for those leaves.
  size_t table_pages = 0;

  size_t most_leaves() const { return kMaxDataPerMemory * memory.limit() / kFanout; }
};

/// A volume's backing store: nothing saved is written over, and a commit switches from one complete
/// state to the next. It knows pages by their place in the volume, and tells the owner of them by
/// their place in the file. Core's thread only. Callbacks may come before the call returns, are
/// dropped on destruction, and must not destroy the log.
class Log : Backing {
 public:
  struct User {
    /// Gives the page if the user has it in memory, and else an empty frame.
    std::function<Frame(PageIndex)> resident;
    /// The kFanout pages of this leaf are all holes, and the leaf has gone.
    std::function<void(uint32_t leaf)> emptied;
  };

  /// What is to be admitted. The earlier it stands, the more of the reserve it may use.
  enum class Need : uint8_t { restoration, large_erasure, erasure, write };

  Log(Resources& resources, std::string name, std::unique_ptr<Contents> contents, User user);
  ~Log() override;

  const Root& root() const { return contents_->root; }
  uint64_t size_bytes() const { return contents_->root.size_bytes; }
  /// Why it cannot be written, or empty.
  const std::string& read_only() const { return contents_->read_only; }
  bool sync_failed() const { return contents_->sync_failed; }
  /// It is read-only for a damaged map or damaged roots, so the file has all that it knows.
  bool loaded_read_only() const { return !read_only().empty() && !sync_failed(); }
  /// Its root is a doubted draft, or the spare with a damaged map. That may be a commit that was
  /// never finished, beside a sound main root that was misread, so nothing at all may be written.
  bool doubts_its_root() const { return loaded_read_only() && has_stale_root(); }
  /// The file has all that it knows and nothing is under way, so it may be closed and opened again.
  bool is_at_rest() const;
  /// It will not come to rest as long as the disk stays as it is.
  bool is_failing() const { return failure_ || sync_failed(); }
  /// That of a write since the last commit.
  std::error_code failure() const { return failure_; }
  bool has_stale_root() const { return !contents_->stale_roots.empty(); }
  bool gives_space_back() const { return cleaner_.discards_segments(); }
  void confirm_read(std::function<void()> confirmed) const {
    resources_.confirm_read(name_, root(), std::move(confirmed));
  }
  /// Of its pages and its map.
  uint64_t live_bytes() const { return uint64_t{contents_->segments.live_slots()} * kPageBytes; }
  size_t leaves() const { return contents_->map.leaves(); }
  /// Whether it is sure to hold zeros and takes no space.
  bool is_hole(PageIndex page) const;
  /// Where the run of holes, or of other pages, that starts at `page` ends; `end` at the latest.
  PageIndex end_of_extent(PageIndex page, PageIndex end) const;

  /// Whether a segment's worth of data lies near the start of the range.
  bool has_much_data(PageIndex first, PageIndex end) const;

  /// Waits until the log can take a change, and has the space to save it. An error means that it
  /// cannot.
  void admit(Need need, DiskDone done);
  /// Counts the admitted writes that wait for memory or for the rest of their page.
  void expect_writes(ptrdiff_t more);
  /// Writes a stale root again, unless it is read-only.
  void mend(DiskDone done);
  /// While an earlier daemon's changes are being made again, no commit may save a part of them.
  void begin_restoring() { restoring_ = true; }
  void end_restoring();
  /// Whether the node's disk and tables have room for data at this page.
  bool has_room_for(PageIndex page) const;
  bool has_tables_for(PageIndex page) const;
  /// A commit would free tables.
  bool has_empty_leaf() const { return contents_->map.has_empty_leaf(); }
  /// The disk is tight, and `admit` waits for space that is on its way back.
  bool awaits_room() const { return is_freeing() && disk_is_tight(); }
  /// A write would take a reserve from the disk, only to be refused.
  bool would_reserve_in_vain(PageIndex page) const;
  /// The disk is full, and a commit would give much of it back.
  bool holds_dead_slots() const;
  /// The caller keeps the page until it calls `evicted`.
  void put(PageIndex page, Frame frame);
  /// Calls `erasing` just before each page goes.
  void erase(PageIndex first, PageIndex end, const std::function<void(PageIndex)>& erasing);
  /// Waits until the changes made so far would outlive the daemon, so that they may be answered.
  void promise(DiskDone done);
  /// Saves every change made so far.
  void flush(DiskDone done);
  /// Commits under this generation from now on, and saves the first such commit. Once `begun`
  /// has been called, that commit is tried until it succeeds, even if `done` gets an error. It is
  /// the only commit that a damaged map allows, and changes nothing but the root's id.
  void begin_generation(uint64_t generation, std::function<void()> begun, DiskDone done);
  /// For whoever frees its tables after the log's end.
  std::shared_ptr<Contents> contents() const { return contents_; }
  /// The last commit that was saved, or the one that was loaded.
  CommitId last_commit() const { return last_commit_; }

  /// As in PageSet, for a page that is no hole. `superseded` means: ask again.
  void fetch(PageIndex page, Urgency urgency, FetchDone done);
  void hurry(PageIndex page) { slots_.hurry(slot_of(page)); }
  void evicted(PageIndex page, Frame frame, Age age);

 private:
  struct Admission {
    Need need;
    DiskDone done;
  };

  void read(std::vector<PageRead> pages, std::shared_ptr<const Precedence> precedence,
            ReadDone done) override;

  Slot slot_of(PageIndex page) const { return contents_->map.get(Name::of(0, page)).slot; }
  void announce_some();
  void announce(Slot slot);
  void store(Name name, Frame frame);
  bool move(Name name, Frame frame);
  void changed();
  void account();
  bool is_writable() const { return read_only().empty() && !has_stale_root(); }
  bool has_buffer_room() const;
  size_t retired() const { return contents_->segments.retired() + freed_by_commit_.size(); }
  bool is_freeing() const { return retired() > 0 || cleaner_.has_work(); }
  uint64_t left_by_new_data() const {
    return Resources::kReserveBytes + resources_.others_disk_bytes(root().owner_uid);
  }
  bool disk_is_tight() const { return resources_.free_disk_bytes() < left_by_new_data(); }
  bool disk_has_room_for(PageIndex page) const;
  ptrdiff_t room_in_file() const;
  size_t slots_for(size_t pages) const;
  size_t least_reserve(Need need) const;
  bool has_slots_for(Need need) const {
    return contents_->segments.reserved_slots() >= least_reserve(need);
  }
  bool admits(Need need, bool tight) const;
  std::error_code refusal(Need need) const;
  void advance();
  void commit_if_due(bool tight);
  void answer_admissions(bool tight);
  void commit();
  bool is_committing() const { return writer_.committing() || awaits_witnesses_; }
  void synced();
  void committed();
  void failed(std::error_code error);

  Resources& resources_;
  std::string name_;
  std::shared_ptr<Contents> contents_;
  User user_;
  LogFile file_;
  UnwrittenSlots slots_;
  LogWriter writer_;
  Cleaner cleaner_;
  Reserve reserve_;

  std::deque<Admission> awaiting_admission_;
  std::vector<DiskDone> awaiting_mending_;
  size_t expected_writes_ = 0;
  std::vector<DiskDone> awaiting_this_commit_;
  std::vector<DiskDone> awaiting_next_commit_;
  std::vector<Segments::Segment> freed_by_commit_;
  /// While the disk is too full for any write, each slot that is left goes back to the file system.
  bool disk_is_full_ = false;
  std::vector<Slot> dead_slots_;
  std::vector<Slot> dead_by_commit_;
  /// When the oldest change that no commit covers must get one.
  Time commit_due_ = kNever;
  Time commit_began_{};
  /// How many were flushing when the last commit ended, and how long the next waits for as many.
  size_t flushers_ = 1;
  Time gather_until_{};
  CommitId last_commit_ = contents_->root.id;
  CommitId this_commit_;
  /// Until a client asks for a change, nothing is cleaned. A commit on an old copy of the disk
  /// would get the newest one refused.
  bool is_for_writing_ = false;
  bool restoring_ = false;
  std::error_code failure_;
  bool awaits_witnesses_ = false;
  /// The owner has yet to be told of the pages that were found in the slots before this.
  Slot unannounced_;
  /// Its part of `resources_`, and the memory that it has charged for nodes that it will write.
  size_t unwritten_pages_ = 0;
  size_t stuck_pages_ = 0;
  size_t leaves_ = 0;
  size_t charged_ = 0;
  Timer advance_;
  Timer announce_;
  Lifetime lifetime_;
};

}  // namespace pagelend::volume
