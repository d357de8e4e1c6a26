#include "volume/cleaner.h"

#include <algorithm>

#include "store/await_frame.h"

namespace pagelend::volume {
namespace {

// In segments beyond twice the live data. The rest of the allowance is for those that have retired.
constexpr ptrdiff_t kCleanFrom = 16;
constexpr ptrdiff_t kHoldWritesFrom = 24;
constexpr size_t kMaxSegmentsAtOnce = 2;
constexpr Duration kFirstPause = 2s;
constexpr Duration kLongestPause = 600s;

}  // namespace

Cleaner::Cleaner(Timers& timers, Memory& memory, LogFile& file, Segments& segments, PageSet& slots,
                 Move move, std::function<void()> progressed)
    : memory_(memory),
      file_(file),
      segments_(segments),
      slots_(slots),
      move_(std::move(move)),
      progressed_(std::move(progressed)),
      retry_(timers, [this] { retry(); }) {}

bool Cleaner::is_behind() const { return cleaning_ > 0 && segments_.excess() >= kHoldWritesFrom; }

void Cleaner::clean_next(bool thoroughly) {
  if (cleaning_ == kMaxSegmentsAtOnce || (!thoroughly && segments_.excess() < kCleanFrom)) return;
  if (const auto segment = segments_.take_for_cleaning()) {
    clean(*segment);
    progressed_();
  }
}

void Cleaner::clean(Segments::Segment segment) {
  std::vector<std::pair<Slot, Name>> pages;
  for (Slot slot = segment * Segments::kSlots; slot / Segments::kSlots == segment; ++slot) {
    const std::optional<Name> name = segments_.name_of(slot);
    if (name) pages.emplace_back(slot, *name);
  }
  if (pages.empty()) return;
  ++cleaning_;
  const auto left = std::make_shared<size_t>(pages.size());
  for (const auto& [slot, name] : pages) move_page(slot, name, left);
}

// A page that is damaged stays where it is, and stays an error.
void Cleaner::move_page(Slot slot, Name name, const std::shared_ptr<size_t>& left) {
  const auto count_off = [this, left] {
    if (--*left != 0) return;
    --cleaning_;
    progressed_();
  };
  await_frame(memory_, lifetime_.guard([=, this](const Frame& frame) {
    if (segments_.name_of(slot) != name || move_(name, {})) return count_off();
    slots_.fetch(slot, Urgency::ahead, [=, this](const Fetched& fetched) {
      if (!fetched.bytes.empty()) {
        std::copy(fetched.bytes.begin(), fetched.bytes.end(), frame.bytes().begin());
        move_(name, frame);
      } else if (segments_.name_of(slot) == name) {
        unread_.insert(slot / Segments::kSlots);
        if (!retry_.running()) retry_.start_in(std::max(pause_, kFirstPause));
      }
      count_off();
    });
  }),
              kNodesOverPage);
}

void Cleaner::retry() {
  pause_ = std::clamp<Duration>(2 * pause_, 2 * kFirstPause, kLongestPause);
  for (const Segments::Segment segment : std::exchange(unread_, {})) segments_.give_back(segment);
  progressed_();
}

void Cleaner::discard_slots(const std::vector<Slot>& slots) {
  for (const Slot slot : slots) {
    if (!segments_.is_in_used_segment(slot)) continue;
    ++discarded_slots_;
    file_.discard(slot, 1, [this](std::error_code) {
      if (--discarded_slots_ == 0) progressed_();
    });
  }
}

void Cleaner::discard_next(bool thoroughly) {
  if (discarding_ || (!thoroughly && segments_.excess_on_disk() <= kAllowanceSegments)) return;
  const auto segment = segments_.take_for_discarding();
  if (!segment) return;
  discarding_ = true;
  file_.discard(*segment * Segments::kSlots, Segments::kSlots, [this, segment](std::error_code) {
    segments_.discarded(*segment);
    discarding_ = false;
    discard_next(false);
    progressed_();
  });
}

}  // namespace pagelend::volume
