#include "volume/log.h"

#include <spdlog/spdlog.h>

namespace pagelend::volume {
namespace {

/// What nobody flushes is saved after this long.
constexpr Duration kMaxUnsaved = 1s;
/// Retired segments that are worth a commit. It starts once the file is within so many segments of
/// its limit, and at the limit writes wait for it.
constexpr size_t kCommitFromRetired = 12;
constexpr ptrdiff_t kCommitFromRoom = 16;
/// The part of a commit's time for which the next waits for those who have just been answered.
constexpr int kGatheringPart = 16;
constexpr Slot kAnnouncedInTurn = 16384;
/// Dead slots that are worth a commit on a full disk, and the most that one commit gives back.
constexpr size_t kCommitFromDead = 64;
constexpr size_t kMostDead = 1024;
/// The last of the reserve is for erasures that can give whole segments back.
constexpr size_t kSlotsForLargeErasures = Segments::kSlots / 2;
constexpr Duration kOthersBuffersPoll = 20ms;

/// Changed nodes that start a commit. The more wait, the more writes share each.
size_t most_changed_nodes(const Memory& memory) {
  return std::clamp<size_t>(memory.limit() / 64, memory.tuning().write_batch, 1024);
}

void answer_all(const auto& waiters, std::error_code error) {
  for (const DiskDone& done : waiters) done(error);
}

}  // namespace

Log::Log(Resources& resources, std::string name, std::unique_ptr<Contents> contents, User user)
    : resources_(resources),
      name_(std::move(name)),
      contents_(std::move(contents)),
      user_(std::move(user)),
      file_(resources.disk, contents_->file),
      slots_(resources.opener.open(*this)),
      writer_(resources.timers, file_, resources.memory.tuning().write_batch,
              {.written =
                   [this](Slot first, Slot count) {
                     for (Slot slot = first; slot < first + count; ++slot) slots_.written(slot);
                     advance_.soon();
                   },
               .committed = [this] { synced(); },
               .failed = [this](std::error_code error) { failed(error); }}),
      cleaner_(
          resources.timers, resources.memory, file_, contents_->segments, slots_,
          [this](Name moved, Frame frame) { return move(moved, std::move(frame)); },
          [this] { advance_.soon(); }),
      reserve_(file_, contents_->segments, [this] { advance_.soon(); }),
      unannounced_(contents_->segments.end()),
      advance_(resources.timers, [this] { advance(); }),
      announce_(resources.timers, [this] { announce_some(); }) {
  announce_.soon();
}

void Log::announce_some() {
  for (Slot left = std::min(unannounced_, kAnnouncedInTurn); left > 0; --left) {
    announce(--unannounced_);
  }
  unannounced_ > 0 ? announce_.start_in(200us) : advance_.soon();
}

void Log::announce(Slot slot) {
  const std::optional<Name> name = contents_->segments.name_of(slot);
  if (name && name->level == 0 && !slots_.holds(slot) && !user_.resident(name->index)) {
    slots_.on_disk(slot);
  }
}

Log::~Log() {
  resources_.unwritten_pages -= unwritten_pages_;
  if (contents_->root.strict) resources_.strict_nodes -= charged_;
  resources_.stuck_pages -= stuck_pages_;
  resources_.leaves -= leaves_;
  resources_.memory.release(charged_);
}

bool Log::is_hole(PageIndex page) const {
  return slot_of(page) == 0 && !contents_->map.is_lost(page);
}

PageIndex Log::end_of_extent(PageIndex page, PageIndex end) const {
  const bool hole = is_hole(page);
  while (page < end && is_hole(page) == hole) {
    page = contents_->map.has_leaf_for(page) ? page + 1 : (page / kFanout + 1) * kFanout;
  }
  return std::min(page, end);
}

bool Log::has_much_data(PageIndex first, PageIndex end) const {
  constexpr Slot kMuch = Segments::kSlots;
  Slot data = 0;
  for (PageIndex page = first; page < std::min(end, first + kFanout) && data < kMuch; ++page)
    data += is_hole(page) ? 0 : 1;
  return data == kMuch;
}

// What has been reserved for writes to come is no longer free, and they take nothing more.
bool Log::disk_has_room_for(PageIndex page) const {
  const size_t reserved = contents_->segments.reserved_slots();
  const uint64_t ahead = (reserved - std::min(reserved, least_reserve(Need::write))) * kPageBytes;
  const uint64_t to_leave = is_hole(page) ? left_by_new_data() : Resources::kReserveBytes / 2;
  return std::min(resources_.free_disk_bytes(), to_leave) + ahead >= to_leave;
}

bool Log::has_room_for(PageIndex page) const {
  return disk_has_room_for(page) && has_tables_for(page);
}

// The free segments of a file that was just opened may be holes, so its size on disk decides.
bool Log::would_reserve_in_vain(PageIndex page) const {
  if (has_slots_for(Need::write) || disk_has_room_for(page)) return false;
  const size_t slots = contents_->segments.live_slots() + least_reserve(Need::write);
  return (leaves() == 0 && !is_freeing()) ||
         (!is_for_writing_ && contents_->file->stored_bytes() < slots * kPageBytes);
}

bool Log::has_tables_for(PageIndex page) const {
  return contents_->map.has_leaf_for(page) || resources_.leaves < resources_.most_leaves();
}

bool Log::holds_dead_slots() const { return dead_slots_.size() >= kCommitFromDead; }

bool Log::is_at_rest() const {
  return commit_due_ == kNever && !is_committing() && !sync_failed() &&
         awaiting_admission_.empty() && awaiting_mending_.empty() && cleaner_.is_at_rest() &&
         !reserve_.is_filling();
}

void Log::fetch(PageIndex page, Urgency urgency, FetchDone done) {
  const Slot slot = slot_of(page);
  if (slot < unannounced_) announce(slot);
  slot == 0 ? done({Outcome::damaged}) : slots_.fetch(slot, urgency, std::move(done));
}

void Log::evicted(PageIndex page, Frame frame, Age age) {
  slots_.evicted(slot_of(page), std::move(frame), age);
}

void Log::read(std::vector<PageRead> pages, std::shared_ptr<const Precedence> precedence,
               ReadDone done) {
  std::vector<std::pair<Name, Pointer>> expected;
  for (const PageRead& page : pages) {
    const std::optional<Name> name = contents_->segments.name_of(page.index);
    expected.emplace_back(name.value_or(Name{}), name ? contents_->map.get(*name) : Pointer{});
  }
  auto differs = lifetime_.guard([this](Name name, Pointer pointer) {
    if (pointer && contents_->map.get(name) == pointer) resources_.disk.count_error();
  });
  file_.read(std::move(pages), std::move(precedence),
             [differs, expected = std::move(expected),
              done = std::move(done)](std::vector<PageRead> read) mutable {
               for (size_t i = 0; i < read.size(); ++i) {
                 const auto& [name, pointer] = expected[i];
                 if (!read[i].intact) continue;
                 read[i].intact =
                     pointer && checksum_of(name, read[i].frame.bytes()) == pointer.checksum;
                 if (!read[i].intact) differs(name, pointer);
               }
               done(std::move(read));
             });
}

// Storing lets writes that waited for the page go on, so it comes after the telling.
void Log::put(PageIndex page, Frame frame) {
  if (!restoring_) resources_.changed(name_, root(), {.first = page, .frame = frame});
  store(Name::of(0, page), std::move(frame));
}

void Log::erase(PageIndex first, PageIndex end, const std::function<void(PageIndex)>& erasing) {
  if (is_hole(first)) first = end_of_extent(first, end);
  if (first < end && !restoring_) resources_.changed(name_, root(), {first, end - first});
  for (PageIndex page = first; page < end; ++page) {
    erasing(page);
    store(Name::of(0, page), {});
  }
}

void Log::store(Name name, Frame frame) {
  const Slot old = contents_->map.get(name).slot;
  if (old == 0 && !frame) return;
  Pointer pointer;
  if (frame) {
    pointer = {old, checksum_of(name, frame.bytes())};
    if (!writer_.replace(old, frame)) {
      pointer.slot = contents_->segments.allocate(name);
      writer_.append(pointer.slot, frame);
    }
    if (name.level == 0) slots_.hold(pointer.slot, std::move(frame));
  }
  contents_->map.set(name, pointer);
  changed();
  if (old == 0 || old == pointer.slot) return;
  contents_->segments.release(old);
  if (disk_is_full_ && dead_slots_.size() < kMostDead) dead_slots_.push_back(old);
  // Last, since its fetches ask again at once.
  if (name.level == 0) slots_.forget(old);
}

bool Log::move(Name name, Frame frame) {
  if (name.level > 0) {
    contents_->map.mark_changed(name);
    changed();
  } else if (Frame resident = user_.resident(name.index)) {
    store(name, std::move(resident));
  } else if (frame) {
    store(name, std::move(frame));
    evicted(name.index, {}, 0);
  } else {
    return false;
  }
  return true;
}

void Log::changed() {
  commit_due_ = std::min(commit_due_, resources_.timers.now() + kMaxUnsaved);
  account();
  advance_.soon();
}

// Changed nodes and the root will need frames, which a commit cannot wait for. So they are charged
// for now.
void Log::account() {
  size_t nodes = contents_->map.changed_nodes() + (commit_due_ == kNever ? 0 : 1);
  // A larger node may have changed more than this one holds, and no commit can come between.
  if (restoring_) nodes = std::min(nodes, most_changed_nodes(resources_.memory));
  if (nodes > charged_) resources_.memory.force_charge(nodes - charged_);
  if (nodes < charged_) resources_.memory.release(charged_ - nodes);
  if (contents_->root.strict) resources_.strict_nodes += nodes - charged_;
  charged_ = nodes;
  resources_.unwritten_pages -= std::exchange(unwritten_pages_, writer_.buffered() + nodes);
  resources_.unwritten_pages += unwritten_pages_;
  resources_.stuck_pages -=
      std::exchange(stuck_pages_, writer_.behind() || sync_failed() ? unwritten_pages_ : 0);
  resources_.stuck_pages += stuck_pages_;
  resources_.leaves -= std::exchange(leaves_, contents_->map.leaves());
  resources_.leaves += leaves_;
}

// Each volume may have a run of pages beyond the common room, up to a quarter of the node for all.
// Strict volumes keep their nodes for as long as their witnesses are silent, so they leave a part.
bool Log::has_buffer_room() const {
  const size_t room =
      size_t{3} * resources_.memory.tuning().write_batch + most_changed_nodes(resources_.memory);
  const size_t for_strict = room / 4 * (awaits_witnesses_ ? 2 : 3);
  const size_t most = resources_.memory.limit() / (awaits_witnesses_ ? 8 : 4);
  return (unwritten_pages_ < kRunPages && resources_.unwritten_pages < most) ||
         (resources_.unwritten_pages < room &&
          (!contents_->root.strict || resources_.strict_nodes < for_strict));
}

// The last few segments of the allowance are for the roots, and for what has been admitted.
ptrdiff_t Log::room_in_file() const {
  return Cleaner::kAllowanceSegments - 6 - contents_->segments.excess() -
         static_cast<ptrdiff_t>(retired() +
                                contents_->segments.reserved_slots() / Segments::kSlots);
}

// For so many pages, and the nodes above them.
size_t Log::slots_for(size_t pages) const {
  return 2 * pages + std::min(pages, contents_->root.top_nodes());
}

// What the next commit and the changes under way can take, and what such a change must leave.
// Writes stop where the cleaner could not go on either.
size_t Log::least_reserve(Need need) const {
  if (leaves() == 0 && (need == Need::erasure || need == Need::large_erasure)) return 0;
  const size_t pages =
      expected_writes_ + cleaner_.pages_to_move() + (need == Need::write ? Cleaner::kMostMoved : 2);
  return contents_->map.changed_nodes() + slots_for(pages) +
         (need > Need::large_erasure ? kSlotsForLargeErasures : 0);
}

bool Log::admits(Need need, bool tight) const {
  if (!has_slots_for(need)) return false;
  if (need == Need::restoration) return true;
  if (!has_buffer_room() || writer_.behind()) return false;
  return need != Need::write ||
         (!cleaner_.is_behind() && (retired() < kCommitFromRetired || room_in_file() > 0) &&
          !(is_freeing() && tight));
}

// For one that is not admitted: why waiting would not help.
std::error_code Log::refusal(Need need) const {
  const bool may_free = commit_due_ != kNever || is_committing() || !cleaner_.is_at_rest();
  if (!has_slots_for(need) && reserve_.is_refused() && (restoring_ || !may_free))
    return make_error_code(std::errc::no_space_on_device);
  const bool are_buffers_stuck = resources_.stuck_pages >= resources_.memory.limit() / 8;
  return are_buffers_stuck && unwritten_pages_ == 0 && !has_buffer_room() ? resources_.failure
                                                                          : std::error_code();
}

void Log::admit(Need need, DiskDone done) {
  is_for_writing_ = true;
  if (!read_only().empty()) {
    done(make_error_code(sync_failed() ? std::errc::io_error : std::errc::operation_not_permitted));
  } else if (has_stale_root()) {
    mend([this, need, done = std::move(done)](std::error_code error) {
      error ? done(error) : admit(need, done);
    });
  } else if ((need != Need::write || awaiting_admission_.empty()) &&
             admits(need, disk_is_tight())) {
    done({});
  } else {
    awaiting_admission_.push_back({need, std::move(done)});
    writer_.retry();
    reserve_.try_again();
    advance_.soon();
  }
}

void Log::expect_writes(ptrdiff_t more) {
  expected_writes_ += static_cast<size_t>(more);
  if (!awaiting_admission_.empty()) advance_.soon();
}

void Log::mend(DiskDone done) {
  if (!has_stale_root() || !read_only().empty()) return done({});
  awaiting_mending_.push_back(std::move(done));
  if (awaiting_mending_.size() > 1) return;
  mend_root(resources_.memory, file_, *contents_, [this](std::error_code error) {
    error ? failed(error) : failure_.clear();
    advance_.soon();
    answer_all(std::exchange(awaiting_mending_, {}), error);
  });
}

void Log::end_restoring() {
  restoring_ = false;
  changed();
}

// What cannot be kept is saved instead.
void Log::promise(DiskDone done) {
  resources_.promise(name_, lifetime_.guard([this, done = std::move(done)](std::error_code error) {
    error ? flush(done) : done({});
  }));
}

void Log::flush(DiskDone done) {
  if (sync_failed()) {
    done(make_error_code(std::errc::io_error));
  } else if (commit_due_ == kNever && !is_committing()) {
    done({});
  } else {
    (commit_due_ == kNever ? awaiting_this_commit_ : awaiting_next_commit_)
        .push_back(std::move(done));
    file_.set_urgent(true);
    writer_.retry();
    advance_.soon();
  }
}

void Log::begin_generation(uint64_t generation, std::function<void()> begun, DiskDone done) {
  DiskDone begin = [this, generation, begun = std::move(begun),
                    done = std::move(done)](std::error_code error) {
    if (error) return done(error);
    if (generation > contents_->root.id.generation) {
      contents_->root.id = {generation, 0};
      contents_->root.past = {};
    }
    begun();
    changed();
    flush(done);
  };
  if (!loaded_read_only() || doubts_its_root()) return admit(Need::large_erasure, std::move(begin));
  // The main root must be safe before the spare is written over.
  file_.sync([this, begin = std::move(begin)](std::error_code error) {
    if (error) contents_->note_failed_sync(error);
    begin(error);
  });
}

void Log::advance() {
  account();
  if (sync_failed() || has_stale_root()) return;
  // Workers measure the disk at any time. A write must not wait for work that was not started.
  const uint64_t free_bytes = resources_.free_disk_bytes();
  const bool tight = free_bytes < left_by_new_data();
  disk_is_full_ = free_bytes < Resources::kReserveBytes / 2;
  if (is_writable() && is_for_writing_) {
    // A tight disk gives nothing while space awaits a commit, however long that takes.
    const size_t ahead = tight ? 0 : Segments::kSlots + 2 * resources_.memory.tuning().write_batch;
    const bool is_needed = leaves() > 0 || !awaiting_admission_.empty();
    reserve_.fill(least_reserve(Need::write) + ahead,
                  !tight || (retired() == 0 && is_needed) || restoring_);
    if (std::ranges::count(awaiting_admission_, Need::large_erasure, &Admission::need) != 0)
      reserve_.make_do();
  }
  commit_if_due(tight);
  if (!is_writable()) return;
  // Before the first change, what an earlier daemon had reserved is among the free segments.
  if (!reserve_.is_filling()) cleaner_.discard_next(tight && is_for_writing_);
  if (is_for_writing_ && !restoring_ && !writer_.behind() && has_buffer_room() &&
      unannounced_ == 0 && has_slots_for(Need::write)) {
    cleaner_.clean_next(tight);
  }
  answer_admissions(tight);
}

// A commit could free a segment for new data while one of its slots is still to be discarded.
void Log::commit_if_due(bool tight) {
  if (is_committing() || commit_due_ == kNever || restoring_ || cleaner_.discards_slots()) return;
  const bool nodes_crowd_out_pages =
      charged_ >= most_changed_nodes(resources_.memory) ||
      (!has_buffer_room() && charged_ >= std::max<size_t>(kRunPages, writer_.buffered()));
  const bool needs_room =
      tight ? retired() > 0 || (reserve_.is_refused() && !awaiting_admission_.empty())
            : retired() >= kCommitFromRetired && room_in_file() < kCommitFromRoom;
  const Time due =
      awaiting_next_commit_.empty() ? commit_due_ : std::min(commit_due_, gather_until_);
  if (due <= resources_.timers.now() || awaiting_next_commit_.size() >= flushers_ || needs_room ||
      nodes_crowd_out_pages) {
    commit();
  } else {
    advance_.no_later_than(due);
  }
}

void Log::answer_admissions(bool tight) {
  for (size_t place = 0; place < awaiting_admission_.size();) {
    const auto each = awaiting_admission_.begin() + static_cast<ptrdiff_t>(place);
    const bool admitted = admits(each->need, tight);
    const std::error_code error = admitted ? std::error_code() : refusal(each->need);
    if (!admitted && !error) {
      ++place;
      continue;
    }
    const DiskDone done = std::move(each->done);
    awaiting_admission_.erase(each);
    done(error);
  }
  // Nothing tells it of other volumes' writes.
  if (!awaiting_admission_.empty() && unwritten_pages_ < kRunPages && !has_buffer_room())
    advance_.no_later_than(resources_.timers.now() + kOthersBuffersPoll);
}

// A damaged map would save what it has lost as zeros, so its root keeps the pointers that it has.
void Log::commit() {
  if (is_writable())
    contents_->map.save(
        [this](Name node, Bytes content) {
          store(node, content.empty() ? Frame() : resources_.memory.copy_to_frame(content));
          if (content.empty() && node.level == 1) user_.emptied(node.index);
        },
        contents_->root);
  resources_.number_commit(name_, contents_->root);
  contents_->root.version = kFormatVersion;
  this_commit_ = contents_->root.id;
  Frame root = resources_.memory.take_frame();
  encode_root(contents_->root, root.bytes());
  commit_due_ = kNever;
  commit_began_ = resources_.timers.now();
  freed_by_commit_ = contents_->segments.take_retired();
  dead_by_commit_ = std::exchange(dead_slots_, {});
  awaiting_this_commit_ = std::exchange(awaiting_next_commit_, {});
  writer_.commit(std::move(root));
  account();
}

void Log::synced() {
  last_commit_ = this_commit_;
  resources_.committed(name_, last_commit_);
  awaits_witnesses_ = true;
  resources_.witness(name_, contents_->root, lifetime_.guard([this] { committed(); }));
}

// Without the wait, clients that flush after each write fall into two groups that take turns.
void Log::committed() {
  awaits_witnesses_ = false;
  const Time now = resources_.timers.now();
  flushers_ = std::max<size_t>(awaiting_this_commit_.size() + awaiting_next_commit_.size(), 1);
  gather_until_ = now + (now - commit_began_) / kGatheringPart;
  if (std::exchange(failure_, {})) spdlog::info("volume {} is being saved again", name_);
  cleaner_.discard_slots(std::exchange(dead_by_commit_, {}));
  contents_->segments.free(std::exchange(freed_by_commit_, {}));
  reserve_.try_again();
  file_.set_urgent(!awaiting_next_commit_.empty());
  advance_.soon();
  answer_all(std::exchange(awaiting_this_commit_, {}), {});
}

void Log::failed(std::error_code error) {
  if (writer_.sync_failed() && !sync_failed()) {
    contents_->note_failed_sync(error);
    spdlog::error("volume {} is read-only until the node restarts: {}", name_, read_only());
  } else if (!std::exchange(failure_, error)) {
    spdlog::error("cannot write volume {}, and will try again: {}", name_, error.message());
  }
  resources_.failure = error;
  advance_.soon();
  file_.set_urgent(false);
  answer_all(std::exchange(awaiting_this_commit_, {}), error);
  answer_all(std::exchange(awaiting_next_commit_, {}), error);
  for (const Admission& each : std::exchange(awaiting_admission_, {})) each.done(error);
}

}  // namespace pagelend::volume
