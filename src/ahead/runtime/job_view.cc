#include "ahead/runtime/job_view.h"

#include "abi/line_window.h"
#include "abi/presence.h"

namespace pagelend::ahead::runtime {
namespace {

using lines::AbsenceMap;
using lines::LineCache;

constexpr Place kWindow = lines::Layout::kBase + lines::Layout::kWindow;
constexpr Place kMap = kWindow + offsetof(lines::Window, map);
constexpr Place kCache = kWindow + offsetof(lines::Window, cache);
/// A strand stops at its next loop once the log has no more room than this.
constexpr size_t kSpareSightings = 64;

}  // namespace

bool JobView::is_present(uint64_t address) {
  if (!can_be_mapped(address)) return false;
  const Presence presence = in_span<PresenceMap>(Span::kPresence).at(address);
  if (presence != Presence::unknown) return presence == Presence::present;
  const uint64_t page = address - address % kSmallPageBytes;
  uint64_t& answer = answers_[page / kSmallPageBytes % answers_.size()];
  if (answer != page && answer != page + kAbsent) {
    state().asked = page;
    asm volatile("syscall" : : : "rax", "rcx", "r11", "cc", "memory");
    answer = state().answer != 0 ? page : page + kAbsent;
  }
  return answer == page;
}

bool JobView::has_lines_at(uint64_t address) {
  const auto leaf = static_cast<uint16_t>(word_at(
      kMap + offsetof(AbsenceMap, directory) + AbsenceMap::entry_of(address) * sizeof(uint16_t)));
  const size_t bit = leaf * AbsenceMap::kPagesOfLeaf +
                     (address >> AbsenceMap::kPageBits) % AbsenceMap::kPagesOfLeaf;
  return leaf != 0 && (byte_at(kMap + offsetof(AbsenceMap, words) + bit / 8) >> bit % 8 & 1U) != 0;
}

// Unlike a stub, it may get a line that is being replaced, which costs only wrong names.
Place JobView::fetched_line(uint64_t address) {
  const uint64_t line = address >> lines::kLineBits;
  const auto size = static_cast<uint32_t>(word_at(kCache + offsetof(LineCache, lines)));
  const size_t set = LineCache::set_of(line, size);
  for (size_t way = set; way < set + LineCache::kWays; ++way) {
    const uint64_t tag = word_at(kCache + offsetof(LineCache, tags) + way * sizeof tag);
    if (tag >> LineCache::kTurnBits == line) {
      return kCache + offsetof(LineCache, bytes) + way * lines::kLineBytes;
    }
  }
  return 0;
}

void JobView::sight(Sighting sighting) {
  if (!can_be_mapped(sighting.address)) return;
  if (sighting.missing == 0 && sighting.written == 0) {
    const uint64_t unit =
        sighting.address >> (sighting.line != 0 ? lines::kLineBits : PresenceMap::kPageBits);
    const uint64_t mark = unit + (turn_ << 40U);
    if (sighted_[unit % sighted_.size()] == mark) return;
    sighted_[unit % sighted_.size()] = mark;
  }
  auto& log = state().sightings;
  uint32_t& count = state().sighting_count;
  if (count >= log.size() - kSpareSightings) state().fuel = 1;
  if (count >= log.size()) count = log.size() - 1;
  log[count++] = sighting;
}

void JobView::forget_answers() {
  for (uint64_t& answer : answers_) answer = 0;
}

}  // namespace pagelend::ahead::runtime
