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

/// Changed nodes that start a commit. The more wait, the more writes share each.
size_t most_changed_nodes(const Memory& memory) {
  return std::clamp<size_t>(memory.limit() / 64, memory.tuning().write_batch, 1024);
}

void answer_all(const auto& waiters, std::error_code error) {
  for (const DiskDone& done : waiters) done(error);
}

}  // namespace

Log::Log(Resources& resources, std::string name, std::unique_ptr<Image> image, User user)
    : resources_(resources),
      name_(std::move(name)),
      image_(std::move(image)),
      user_(std::move(user)),
      file_(resources.disk, image_->file),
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
          resources.timers, resources.memory, file_, image_->segments, slots_,
          [this](Name moved, Frame frame) { return move(moved, std::move(frame)); },
          [this] { advance_.soon(); }),
      unannounced_(image_->segments.end()),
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
  const std::optional<Name> name = image_->segments.name_of(slot);
  if (name && name->level == 0 && !slots_.holds(slot) && !user_.resident(name->index)) {
    slots_.on_disk(slot);
  }
}

Log::~Log() {
  resources_.unwritten_pages -= unwritten_pages_;
  if (image_->root.strict) resources_.strict_nodes -= charged_;
  resources_.leaves -= leaves_;
  resources_.memory.release(charged_);
}

bool Log::is_hole(PageIndex page) const { return slot_of(page) == 0 && !image_->map.is_lost(page); }

PageIndex Log::end_of_extent(PageIndex page, PageIndex end) const {
  const bool hole = is_hole(page);
  while (page < end && is_hole(page) == hole) {
    page = image_->map.has_leaf_for(page) ? page + 1 : (page / kFanout + 1) * kFanout;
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

bool Log::has_room_for(PageIndex page) const {
  return resources_.free_disk_bytes() >= Resources::kReserveBytes / (is_hole(page) ? 1 : 2) &&
         has_tables_for(page);
}

bool Log::has_tables_for(PageIndex page) const {
  return image_->map.has_leaf_for(page) || resources_.leaves < resources_.most_leaves();
}

bool Log::holds_dead_slots() const { return dead_slots_.size() >= kCommitFromDead; }

bool Log::is_at_rest() const {
  return commit_due_ == kNever && !is_committing() && !sync_failed() &&
         awaiting_admission_.empty() && cleaner_.is_at_rest();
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
    const std::optional<Name> name = image_->segments.name_of(page.index);
    expected.emplace_back(name.value_or(Name{}), name ? image_->map.get(*name) : Pointer{});
  }
  file_.read(std::move(pages), std::move(precedence),
             [expected = std::move(expected), done = std::move(done)](std::vector<PageRead> read) {
               for (size_t i = 0; i < read.size(); ++i) {
                 const auto& [name, pointer] = expected[i];
                 read[i].intact = read[i].intact && pointer &&
                                  checksum_of(name, read[i].frame.bytes()) == pointer.checksum;
               }
               done(std::move(read));
             });
}

void Log::store(Name name, Frame frame) {
  const Slot old = image_->map.get(name).slot;
  if (old == 0 && !frame) return;
  Pointer pointer;
  if (frame) {
    pointer = {old, checksum_of(name, frame.bytes())};
    if (!writer_.replace(old, frame)) {
      pointer.slot = image_->segments.allocate(name);
      writer_.append(pointer.slot, frame);
    }
    if (name.level == 0) slots_.hold(pointer.slot, std::move(frame));
  }
  image_->map.set(name, pointer);
  changed();
  if (old == 0 || old == pointer.slot) return;
  image_->segments.release(old);
  if (disk_is_full_ && dead_slots_.size() < kMostDead) dead_slots_.push_back(old);
  // Last, since its fetches ask again at once.
  if (name.level == 0) slots_.forget(old);
}

bool Log::move(Name name, Frame frame) {
  if (name.level > 0) {
    image_->map.mark_changed(name);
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

// A changed node will need a frame, which a commit cannot wait for. So it is charged for now.
void Log::account() {
  const size_t nodes = image_->map.changed_nodes();
  if (nodes > charged_) resources_.memory.force_charge(nodes - charged_);
  if (nodes < charged_) resources_.memory.release(charged_ - nodes);
  if (image_->root.strict) resources_.strict_nodes += nodes - charged_;
  charged_ = nodes;
  resources_.unwritten_pages -= std::exchange(unwritten_pages_, writer_.buffered() + nodes);
  resources_.unwritten_pages += unwritten_pages_;
  resources_.leaves -= std::exchange(leaves_, image_->map.leaves());
  resources_.leaves += leaves_;
}

// Each volume may have a run of pages whatever the others do, so its own writes are what wakes it.
// Strict volumes keep their nodes for as long as their witnesses are silent, so they leave a part.
bool Log::has_buffer_room() const {
  const size_t room =
      size_t{3} * resources_.memory.tuning().write_batch + most_changed_nodes(resources_.memory);
  const size_t for_strict = room / 4 * (awaits_witnesses_ ? 2 : 3);
  return unwritten_pages_ < kRunPages ||
         (resources_.unwritten_pages < room &&
          (!image_->root.strict || resources_.strict_nodes < for_strict));
}

// The last few segments of the allowance are for the roots, and for what has been admitted.
ptrdiff_t Log::room_in_file() const {
  return Cleaner::kAllowanceSegments - 6 - image_->segments.excess() -
         static_cast<ptrdiff_t>(image_->segments.retired() + freed_by_commit_.size());
}

bool Log::is_freeing() const {
  return image_->segments.retired() > 0 || !freed_by_commit_.empty() || cleaner_.has_work();
}

bool Log::admits(bool tight) const {
  const size_t retired = image_->segments.retired();
  return has_buffer_room() && !writer_.behind() && !cleaner_.is_behind() &&
         (retired < kCommitFromRetired || room_in_file() > 0) && !(is_freeing() && tight);
}

void Log::admit(DiskDone done) {
  is_for_writing_ = true;
  if (!read_only().empty()) {
    done(make_error_code(sync_failed() ? std::errc::io_error : std::errc::operation_not_permitted));
  } else if (image_->stale_root) {
    awaiting_admission_.push_back(std::move(done));
    if (awaiting_admission_.size() > 1) return;
    mend_root(resources_.memory, file_, *image_,
              [this](std::error_code error) { error ? failed(error) : advance_.soon(); });
  } else if (awaiting_admission_.empty() && admits(disk_is_tight())) {
    done({});
  } else {
    awaiting_admission_.push_back(std::move(done));
    writer_.retry();
    advance_.soon();
  }
}

void Log::admit_erasure(DiskDone done) {
  is_for_writing_ = true;
  is_writable() && has_buffer_room() && !writer_.behind() ? done({}) : admit(std::move(done));
}

// If no word can be left, the changes are saved instead.
void Log::promise(DiskDone done) {
  const CommitId id = commit_due_ == kNever ? this_commit_ : image_->root.id.next();
  if (id <= std::max(promised_, last_commit_)) return done({});
  resources_.promise(name_, id,
                     lifetime_.guard([this, id, done = std::move(done)](std::error_code error) {
                       if (error) return flush(done);
                       promised_ = std::max(promised_, id);
                       done({});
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
    if (generation > image_->root.id.generation) {
      image_->root.id = {generation, 0};
      image_->root.past = {};
    }
    begun();
    changed();
    flush(done);
  };
  if (!loaded_read_only() || doubts_its_root()) return admit_erasure(std::move(begin));
  // The main root must be safe before the spare is written over.
  file_.sync([this, begin = std::move(begin)](std::error_code error) {
    if (error) image_->note_failed_sync(error);
    begin(error);
  });
}

void Log::advance() {
  account();
  if (sync_failed() || image_->stale_root) return;
  // Workers measure the disk at any time. A write must not wait for work that was not started.
  const uint64_t free_bytes = resources_.free_disk_bytes();
  const bool tight = free_bytes < Resources::kReserveBytes;
  disk_is_full_ = free_bytes < Resources::kReserveBytes / 2;
  // A commit could free a segment for new data while one of its slots is still to be discarded.
  if (!is_committing() && commit_due_ != kNever && !cleaner_.discards_slots()) {
    const bool nodes_crowd_out_pages =
        charged_ >= most_changed_nodes(resources_.memory) ||
        (!has_buffer_room() && charged_ >= std::max<size_t>(kRunPages, writer_.buffered()));
    const size_t retired = image_->segments.retired();
    const bool needs_room =
        tight ? retired > 0 : retired >= kCommitFromRetired && room_in_file() < kCommitFromRoom;
    const Time due =
        awaiting_next_commit_.empty() ? commit_due_ : std::min(commit_due_, gather_until_);
    if (due <= resources_.timers.now() || awaiting_next_commit_.size() >= flushers_ || needs_room ||
        nodes_crowd_out_pages) {
      commit();
    } else {
      advance_.no_later_than(due);
    }
  }
  if (!is_writable()) return;
  if (is_for_writing_ && !writer_.behind() && has_buffer_room() && unannounced_ == 0)
    cleaner_.run(tight);
  while (!awaiting_admission_.empty() && admits(tight)) {
    const DiskDone done = std::move(awaiting_admission_.front());
    awaiting_admission_.pop_front();
    done({});
  }
}

// A damaged map would save what it has lost as zeros, so its root keeps the pointers that it has.
void Log::commit() {
  if (is_writable())
    image_->map.save(
        [this](Name node, Bytes content) {
          store(node, content.empty() ? Frame() : resources_.memory.copy_to_frame(content));
          if (content.empty() && node.level == 1) user_.emptied(node.index);
        },
        image_->root);
  resources_.number_commit(name_, image_->root);
  this_commit_ = image_->root.id;
  Frame root = resources_.memory.take_frame();
  encode_root(image_->root, root.bytes());
  commit_due_ = kNever;
  commit_began_ = resources_.timers.now();
  freed_by_commit_ = image_->segments.take_retired();
  dead_by_commit_ = std::exchange(dead_slots_, {});
  awaiting_this_commit_ = std::exchange(awaiting_next_commit_, {});
  writer_.commit(std::move(root));
  account();
}

void Log::synced() {
  last_commit_ = this_commit_;
  resources_.committed(name_, last_commit_);
  awaits_witnesses_ = true;
  resources_.witness(name_, image_->root, lifetime_.guard([this] { committed(); }));
}

// Without the wait, clients that flush after each write fall into two groups that take turns.
void Log::committed() {
  awaits_witnesses_ = false;
  const Time now = resources_.timers.now();
  flushers_ = std::max<size_t>(awaiting_this_commit_.size() + awaiting_next_commit_.size(), 1);
  gather_until_ = now + (now - commit_began_) / kGatheringPart;
  if (std::exchange(failing_, false)) spdlog::info("volume {} is being saved again", name_);
  cleaner_.discard_slots(std::exchange(dead_by_commit_, {}));
  image_->segments.free(std::exchange(freed_by_commit_, {}));
  file_.set_urgent(!awaiting_next_commit_.empty());
  advance_.soon();
  answer_all(std::exchange(awaiting_this_commit_, {}), {});
}

void Log::failed(std::error_code error) {
  if (writer_.sync_failed() && !sync_failed()) {
    image_->note_failed_sync(error);
    spdlog::error("volume {} is read-only until the node restarts: {}", name_, read_only());
  } else if (!std::exchange(failing_, true)) {
    spdlog::error("cannot write volume {}, and will try again: {}", name_, error.message());
  }
  file_.set_urgent(false);
  answer_all(std::exchange(awaiting_this_commit_, {}), error);
  answer_all(std::exchange(awaiting_next_commit_, {}), error);
  answer_all(std::exchange(awaiting_admission_, {}), error);
}

}  // namespace pagelend::volume
