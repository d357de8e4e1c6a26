#include "store/scratch.h"

#include <fmt/core.h>

#include <deque>

#include "store/recall.h"
#include "store/scratch_file.h"
#include "store/slot_table.h"
#include "store/unwritten_slots.h"

namespace pagelend {
namespace {

// How often an unfinished batch asks whether memory is waiting for it, and how long it may stay.
constexpr Duration kStallCheck = 2ms;
constexpr Duration kMaxBatchAge = 500ms;
// Memory that has been awaited for this long is waiting for the disk.
constexpr Duration kLongStall = 10ms;
constexpr Duration kPauseWhenFull = 100ms;

}  // namespace

// A batch fills the free slots of one segment. Live pages between them are fetched and written
// again where they are, which makes the batch one request and leaves every slot its number.
class Scratch::Store {
 public:
  Store(Timers& timers, Memory& memory, Disk& disk, SetOpener& opener, Failed failed,
        const kept::Place& place, Allowance* allowance)
      : timers_(timers),
        memory_(memory),
        slots_(memory.tuning().write_batch, kAllowanceBytes / kPageBytes),
        file_(disk, memory.page_bytes(), place, allowance),
        unwritten_(opener.open(file_)),
        recall_(timers, memory, unwritten_, file_, file_.precedence()),
        check_open_(timers, [this] { check_open_batch(); }),
        check_under_way_(timers, [this] { check_batches_under_way(); }),
        trim_(timers, [this] { trim(); }),
        report_(timers, [this, failed = std::move(failed)] { failed(std::string(failure_)); }),
        start_later_(timers, [this] { start_closed(); }) {
    if (!place.earlier) return;
    slots_.extend_to(file_.end());
    for (const auto& staged : file_.place().earlier->all<kept::StagedPages>()) {
      slots_.extend_to(staged->first_slot + static_cast<Slot>(staged->frames.size()));
    }
  }

  bool has(Slot slot) const { return slot < slots_.slots(); }

  void finish_inheriting() {
    const kept::Estate::Node earlier = *file_.place().earlier;
    for (const auto& staged : earlier.all<kept::StagedPages>()) {
      for (Slot slot = staged->first_slot; const uint32_t frame : staged->frames) {
        if (frame != 0 && slots_.references(slot) != 0)
          stage_again(slot, earlier.estate().frame(frame - 1));
        ++slot;
      }
    }
    for (Slot slot = 0; slot < slots_.slots(); ++slot) {
      if (!unwritten_.holds(slot))
        slots_.references(slot) != 0 ? unwritten_.on_disk(slot) : unwritten_.forget(slot);
    }
    slots_.finish_retaining();
    counters_.live_pages = slots_.live();
    start_later_.soon();
  }

  Slot store(Frame frame, Age age) {
    if (open_ == nullptr) open_batch();
    Batch& batch = *open_;
    const Slot slot = batch.next_free;
    slots_.retain(slot);
    stage(batch, slot, std::move(frame), age);
    batch.last_grown = timers_.now();
    if (!find_free(batch, slot + 1)) close_batch();
    ++counters_.stored_pages;
    ++counters_.live_pages;
    if (counters_.waiting_pages > 0) ++counters_.waiting_pages;
    return slot;
  }

  void retain(Slot slot) { slots_.retain(slot); }
  uint64_t references(Slot slot) const { return slots_.references(slot); }

  void release(Slot slot) {
    if (slots_.references(slot) == 1) {
      if (unwritten_.holds(slot)) batches_.at(slots_.segment_of(slot)).frame_of(slot) = 0;
      unwritten_.forget(slot);
      --counters_.live_pages;
      trim_.soon();
    }
    slots_.release(slot);
  }

  void on_full(std::function<bool(Duration)> make_room) { make_room_ = std::move(make_room); }
  PageSet& pages() { return unwritten_; }
  const ScratchCounters& counters() const { return counters_; }

 private:
  struct Batch {
    SlotTable::Segment segment;
    Time opened;
    Time last_grown{};
    Slot next_free = 0;
    kept::Record<kept::StagedPages> staged;
    /// Those under way, and how one has failed.
    size_t writes = 0;
    std::error_code error;
    Time failing_since = kNever;

    uint32_t& frame_of(Slot slot) const { return staged->frames[slot - staged->first_slot]; }
  };

  Batch& add_batch(SlotTable::Segment segment) {
    return batches_[segment] = {
               .segment = segment,
               .opened = timers_.now(),
               .staged = {file_.place().owner, {.first_slot = slots_.first_of(segment)}}};
  }

  void stage(Batch& batch, Slot slot, Frame frame, Age age) {
    kept::in_order();
    batch.frame_of(slot) = frame.number() + 1;
    unwritten_.hold(slot, std::move(frame));
    unwritten_.evicted(slot, {}, age);
  }

  void stage_again(Slot slot, Bytes page) {
    const SlotTable::Segment segment = slots_.segment_of(slot);
    if (!batches_.contains(segment)) {
      slots_.take_again(segment);
      closed_.push_back(&add_batch(segment));
    }
    stage(batches_.at(segment), slot, memory_.copy_to_frame(page), Age{0});
  }

  bool find_free(Batch& batch, Slot from) const {
    const Slot end = slots_.first_of(batch.segment + 1);
    for (batch.next_free = from; batch.next_free < end; ++batch.next_free) {
      if (slots_.references(batch.next_free) == 0) return true;
    }
    return false;
  }

  void open_batch() {
    const SlotTable::Segment segment = slots_.take_for_writing();
    open_ = &add_batch(segment);
    find_free(*open_, slots_.first_of(segment));
    check_open_.start_in(kStallCheck);
  }

  // While other batches are under way, their memory will come back and let this one grow.
  void check_open_batch() {
    const Time now = timers_.now();
    const bool memory_waits = memory_.awaited() > 0 || memory_.room() == 0;
    const bool stalled =
        memory_waits && batches_.size() == 1 && now - open_->last_grown >= kStallCheck;
    if (stalled || now - open_->opened >= kMaxBatchAge) return close_batch();
    check_open_.start_in(kStallCheck);
  }

  // Their frames may be the only memory to be had, and faults must not wait for read-ahead.
  void check_batches_under_way() {
    Precedence& precedence = *file_.precedence();
    if (!precedence.urgent) precedence.promoted = timers_.now();
    precedence.urgent = under_way_ > 0 && memory_.awaited_since() <= timers_.now() - kLongStall;
    if (under_way_ > 0) check_under_way_.start_in(kStallCheck);
  }

  void close_batch() {
    check_open_.cancel();
    closed_.push_back(std::exchange(open_, nullptr));
    start_closed();
  }

  // Frames for the pages in between cannot wait for memory, which may be waiting for this batch.
  // So they come from the reserve. If that is short, one batch goes ahead without them.
  void start_closed() {
    while (!closed_.empty()) {
      Batch& batch = *closed_.front();
      const std::vector<Slot> between = live_between(batch);
      const bool is_short = !between.empty() && !memory_.can_spare_frames(between.size());
      if (under_way_ > 0 && is_short) return;
      closed_.pop_front();
      ++under_way_;
      check_under_way_.no_later_than(timers_.now() + kStallCheck);
      if (between.empty() || is_short) {
        write(batch, {});
        continue;
      }
      recall_.start(between,
                    [this, &batch](std::vector<PageRead> read) { write(batch, std::move(read)); });
    }
  }

  // The slots from the batch's first new page to its last, as [first, end).
  std::pair<Slot, Slot> span_of(const Batch& batch) const {
    Slot first = slots_.first_of(batch.segment);
    Slot end = first + slots_.segment_pages();
    while (first < end && !unwritten_.holds(first)) ++first;
    while (first < end && !unwritten_.holds(end - 1)) --end;
    return {first, end};
  }

  std::vector<Slot> live_between(const Batch& batch) const {
    std::vector<Slot> between;
    for (auto [slot, end] = span_of(batch); slot < end; ++slot) {
      if (!unwritten_.holds(slot) && slots_.references(slot) != 0) between.push_back(slot);
    }
    return between;
  }

  void write(Batch& batch, std::vector<PageRead> between) {
    const auto [first, end] = span_of(batch);
    if (first == end) return finish(batch);
    std::vector<Frame> frames;
    for (Slot slot = first; slot < end; ++slot) frames.push_back(unwritten_.held(slot));
    for (PageRead& page : between) {
      if (page.index < first || page.index >= end || slots_.references(page.index) == 0) continue;
      if (!page.intact) return fail("a page could not be read back intact");
      frames[page.index - first] = std::move(page.frame);
    }
    write_around_live(batch, first, frames);
  }

  // One request, unless some live pages have no frame.
  void write_around_live(Batch& batch, Slot first, std::span<Frame> frames) {
    batch.error = {};
    const auto done = [this, &batch](std::error_code error) {
      if (error) batch.error = error;
      if (--batch.writes == 0) batch.error ? write_failed(batch, batch.error) : finish(batch);
    };
    for (Slot at = 0; at < frames.size(); ++at) {
      if (!frames[at]) continue;
      const Slot start = at;
      std::vector<Frame> run;
      for (; at < frames.size() && (frames[at] || slots_.references(first + at) == 0); ++at)
        run.push_back(std::move(frames[at]));
      ++batch.writes;
      file_.write(first + start, std::move(run), done);
    }
  }

  void write_failed(Batch& batch, std::error_code error) {
    const bool is_full = error == std::errc::no_space_on_device || error.value() == EDQUOT;
    if (const auto [first, end] = span_of(batch); first == end) return finish(batch);
    batch.failing_since = std::min(batch.failing_since, timers_.now());
    const Duration waited = timers_.now() - batch.failing_since;
    counters_.is_over_quota = error.value() == EDQUOT;
    if (is_full && counters_.waiting_pages == 0) count_waiting();
    if (!is_full || !make_room_ || !make_room_(waited)) return fail(error.message());
    --under_way_;
    closed_.push_front(&batch);
    start_later_.no_later_than(timers_.now() + kPauseWhenFull);
  }

  void count_waiting() {
    for (const auto& [segment, batch] : batches_) {
      counters_.waiting_pages +=
          static_cast<uint64_t>(std::ranges::count_if(batch.staged->frames, std::identity()));
    }
  }

  void finish(Batch& batch) {
    if (batch.failing_since != kNever) counters_.waiting_pages = 0;
    const auto [first, end] = span_of(batch);
    batch.staged = {};
    for (Slot slot = first; slot < end; ++slot)
      unwritten_.written(slot, slots_.references(slot) > 1);
    slots_.put_back(batch.segment);
    batches_.erase(batches_.find(batch.segment));
    --under_way_;
    trim_.soon();
    start_closed();
  }

  // The batch stays in memory, so the job reads the right bytes until it is ended.
  void fail(const std::string& reason) {
    if (!failure_.empty()) return;
    failure_ = fmt::format("cannot write to the backing store: {}", reason);
    report_.soon();
  }

  void trim() {
    const std::optional<SlotTable::Segment> segment =
        discarding_ == 0 ? slots_.take_for_trimming() : std::nullopt;
    if (!segment) return;
    const Slot end = slots_.first_of(*segment + 1);
    for (Slot first = slots_.first_of(*segment), next = first; first < end; first = ++next) {
      while (next < end && slots_.references(next) == 0) ++next;
      if (next == first) continue;
      ++discarding_;
      // Space that the file system cannot take back is still used again.
      file_.discard(first, next - first, [this, segment](std::error_code) {
        if (--discarding_ != 0) return;
        slots_.put_back(*segment);
        trim();
      });
    }
  }

  Timers& timers_;
  Memory& memory_;
  SlotTable slots_;
  ScratchFile file_;
  UnwrittenSlots unwritten_;
  Recall recall_;
  std::map<SlotTable::Segment, Batch> batches_;
  Batch* open_ = nullptr;
  std::deque<Batch*> closed_;
  size_t under_way_ = 0;
  size_t discarding_ = 0;
  std::string failure_;
  std::function<bool(Duration)> make_room_;
  ScratchCounters counters_;
  Timer check_open_;
  Timer check_under_way_;
  Timer trim_;
  Timer report_;
  Timer start_later_;
};

Scratch::Scratch(Timers& timers, Memory& memory, Disk& disk, SetOpener& opener, Failed failed,
                 const kept::Place& place, Allowance* allowance)
    : store_(std::make_unique<Store>(timers, memory, disk, opener, std::move(failed), place,
                                     allowance)) {}

Scratch::~Scratch() = default;

Scratch::Slot Scratch::store(Frame frame, Age age) { return store_->store(std::move(frame), age); }
void Scratch::on_full(std::function<bool(Duration)> make_room) {
  store_->on_full(std::move(make_room));
}
void Scratch::retain(Slot slot) { store_->retain(slot); }
void Scratch::release(Slot slot) { store_->release(slot); }
uint64_t Scratch::references(Slot slot) const { return store_->references(slot); }
bool Scratch::has(Slot slot) const { return store_->has(slot); }
void Scratch::finish_inheriting() { store_->finish_inheriting(); }
PageSet& Scratch::pages() { return store_->pages(); }
const ScratchCounters& Scratch::counters() const { return store_->counters(); }

}  // namespace pagelend
