#include "ahead/runtime/copies.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "abi/line_window.h"

namespace pagelend::ahead::runtime {
namespace {

using Word [[gnu::may_alias, gnu::aligned(1)]] = uint64_t;

constexpr int64_t kFuelForCopy = 16;

size_t slot_of(uint64_t address) { return (address >> kLineBits) % std::tuple_size_v<LineTable>; }

void empty(LineSlot& slot) { slot.address = slot.written_address = LineSlot::kNoLine; }

void hide(uint64_t address) {
  LineSlot& slot = state().lines[slot_of(address)];
  if (slot.address == address) empty(slot);
}

Place on_stack(size_t strand, uint64_t address) {
  return state().span + state().stacks.at(strand, address);
}

}  // namespace

void move_bytes(Place to, Place from, size_t size) {
  constexpr size_t kRound = 8 * sizeof(Word);
  to -= state().span;
  for (; size >= kRound; size -= kRound, to += kRound, from += kRound) {
#pragma GCC unroll 8
    for (size_t at = 0; at < kRound; at += sizeof(Word)) {
      *reinterpret_cast<Word*>(to + at) = word_at(from + at);
    }
  }
  for (; size >= sizeof(Word); size -= sizeof(Word), to += sizeof(Word), from += sizeof(Word)) {
    *reinterpret_cast<Word*>(to) = word_at(from);
  }
  for (; size > 0; --size) in_span<uint8_t>(to++) = byte_at(from++);
}

// A large frame may have pages that were never touched. Their copies stay as they are.
void Copies::start(uint64_t stack) {
  for (size_t i = 0; i < taken_; ++i) bucket_of(lines_[i].address, lines_[i].owner) = nullptr;
  hide_all(filled_);
  for (View& view : views_) view = {};
  bucket_mask_ = std::bit_ceil(2 * state().copies) - 1;
  free_ = nullptr;
  joined_written_ = shown_.count = first_lines_ = own_lines_ = taken_ = strand_ = oldest_epoch_ = 0;
  count_room();
  job_.forget_sightings();
  for (uint64_t line = stack; state().stacks.has(0, line); line += kLineBytes) {
    if (job_.is_present(line)) {
      move_bytes(on_stack(0, line), line, kLineBytes);
    } else {
      line |= kSmallPageBytes - kLineBytes;
    }
  }
}

Place Copies::access(uint64_t address, size_t size, bool write) {
  if (joined_written_ != 0) write_back_joined();
  state().lacking = 0;
  const uint64_t start = line_of(address);
  if (state().stacks.has(strand_, address) && state().stacks.has(strand_, address + size - 1)) {
    return show(start, on_stack(strand_, start), true, false) + (address - start);
  }
  if (start != line_of(address + size - 1)) return join(address, size, write);
  const Place place = write ? this->write(address) : read(address);
  if (state().lacking != 0) job_.sight({.address = address, .missing = 1, .written = write});
  return place == 0 ? 0 : place + (address - start);
}

Place Copies::access_lines(uint64_t address, size_t size, bool write) {
  if (joined_written_ != 0) write_back_joined();
  for (size_t done = 0, part = 0; done < size; done += part) {
    const uint64_t at = address + done;
    part = std::min(size - done, lines::kLineBytes - at % lines::kLineBytes);
    if (!JobView::has_lines_at(at)) return access(address, size, write);
    const Place line = JobView::fetched_line(at);
    job_.sight({.address = at, .missing = line == 0, .line = 1});
    state().lacking = line == 0 ? at : 0;
    if (line == 0) return 0;
    if (part == size && !write) return line + at % lines::kLineBytes;
    move_bytes(runtime::place_of(&joined_[done]), line + at % lines::kLineBytes, part);
  }
  return runtime::place_of(&joined_);
}

Place Copies::access_in_span(uint64_t address, size_t size, bool write) {
  const Place place = access(address, size, write);
  if (place == 0 || place != address) return place;
  move_bytes(runtime::place_of(&joined_), place, size);
  return runtime::place_of(&joined_);
}

Place Copies::read(uint64_t address) {
  const uint64_t start = line_of(address);
  if (const Line* own = strand_ == 0 ? nullptr : find(start, strand_)) {
    return show(start, place_of(*own), true, true);
  }
  if (state().stacks.has(0, start)) return show(start, on_stack(0, start), false, false);
  // Versions that are too new for this strand still make it differ from others.
  bool is_for_all = true;
  for (Line* line = bucket_of(start, 0); line != nullptr; line = line->next_in_bucket) {
    if (line->address != start || line->owner != 0) continue;
    is_for_all &= line->since <= oldest_epoch_;
    if (line->since > views_[strand_].epoch) continue;
    line->is_used = true;
    return show(start, place_of(*line), false, is_for_all);
  }
  const Place place = read_job(address);
  return place == 0 ? 0 : show(start, place, false, is_for_all);
}

Place Copies::read_job(uint64_t address) {
  const uint64_t page = address / kSmallPageBytes;
  uint64_t& given_up = state().given_up[page % state().given_up.size()];
  if (job_.is_present(address)) {
    if (given_up == page) given_up = 0;
    job_.sight({.address = address});
    return line_of(address);
  }
  // Nothing that a phantom reads is made up, so a null pointer shows that it is lost.
  if (strand_ != 0 && page == 0) return 0;
  if (can_be_mapped(address) && !state().waits) {
    job_.sight({.address = address, .missing = 1});
    state().fuel_at_zeros = state().fuel;
    hide(std::exchange(made_up_[made_up_count_++ % made_up_.size()], line_of(address)));
  } else if (can_be_mapped(address) && given_up != page) {
    state().lacking = address;
    return 0;
  }
  return runtime::place_of(&state().zeros);
}

// The job's line may go while it is copied, which ends the strand. All else is in order by then.
Place Copies::write(uint64_t address) {
  const uint64_t start = line_of(address);
  View& view = views_[strand_];
  Line* older = find(start, strand_);
  if (older != nullptr && strand_ == 0 && oldest_epoch_ == view.epoch) older->since = view.epoch;
  if (older != nullptr && older->since == view.epoch) {
    return show(start, place_of(*older), true, strand_ != 0);
  }
  if (strand_ != 0 && own_lines_ >= state().copies * 7 / 8) return 0;
  const Place before = read(address);
  if (before == 0) return 0;
  for (size_t at = 0; at < kLineBytes; at += alignof(Copy)) prefetch(before + at);
  if (older != nullptr) {
    older->until = view.epoch;
  } else {
    job_.sight({.address = address, .written = 1});
    ++(strand_ == 0 ? first_lines_ : own_lines_);
    count_room();
  }
  Line& line = take_line();
  line = {.address = start,
          .next_in_bucket = std::exchange(bucket_of(start, strand_), &line),
          .next = strand_ == 0 ? nullptr : std::exchange(view.own, &line),
          .since = view.epoch,
          .until = UINT32_MAX,
          .owner = strand_,
          .is_taken = true,
          .is_used = true};
  move_bytes(place_of(line), before, kLineBytes);
  if (state().waits) state().fuel = std::max<int64_t>(state().fuel - kFuelForCopy, 1);
  return show(start, place_of(line), true, strand_ != 0);
}

Place Copies::show(uint64_t address, Place place, bool is_writable, bool is_for_all) {
  const auto note = [address](SlotList& list) {
    list.slots[list.count++ % list.slots.size()] = slot_of(address);
  };
  note(filled_);
  if (!is_for_all) note(shown_);
  LineSlot& slot = state().lines[slot_of(address)];
  slot.address = address;
  slot.written_address = is_writable ? address : LineSlot::kNoLine;
  return slot.place = place;
}

void Copies::hide_all(SlotList& list) {
  if (list.count > list.slots.size()) {
    for (LineSlot& slot : state().lines) empty(slot);
  } else {
    for (size_t i = 0; i < list.count; ++i) empty(state().lines[list.slots[i]]);
  }
  list.count = 0;
}

bool Copies::copy(uint64_t to, uint64_t from, size_t size) {
  for (size_t part = 0; size > 0; to += part, from += part, size -= part) {
    part = std::min(size, kLineBytes - std::max(to % kLineBytes, from % kLineBytes));
    const Place target = access(to, part, true);
    const Place source = target == 0 ? 0 : access(from, part, false);
    if (source == 0) return false;
    move_bytes(target, source, part);
  }
  return true;
}

bool Copies::fill(uint64_t to, uint64_t word, size_t size) {
  for (size_t part = 0; size > 0; to += part, size -= part) {
    part = std::min(size, kLineBytes - to % kLineBytes);
    const Place target = access(to, part, true);
    if (target == 0) return false;
    uint64_t at = target - state().span;
    for (size_t left = part / sizeof word; left > 0; --left, at += sizeof word) {
      *reinterpret_cast<Word*>(at) = word;
    }
    for (size_t left = part % sizeof word; left > 0; --left, word = std::rotr(word, 8)) {
      in_span<uint8_t>(at++) = word;
    }
  }
  return true;
}

void Copies::split(size_t strand) {
  hide_all(shown_);
  views_[strand].epoch = views_[0].epoch++;
  views_[strand].is_live = true;
}

void Copies::switch_to(size_t strand) {
  if (strand == strand_) return;
  hide_all(shown_);
  for (const Line* line = views_[strand_].own; line != nullptr; line = line->next) {
    hide(line->address);
  }
  strand_ = strand;
  for (const Line* line = views_[strand_].own; line != nullptr; line = line->next) {
    show(line->address, place_of(*line), true, true);
  }
}

void Copies::end(size_t strand) {
  View& ended = views_[strand];
  while (Line* line = ended.own) {
    ended.own = line->next;
    drop(*line);
  }
  ended.is_live = false;
  oldest_epoch_ = views_[0].epoch;
  for (const View& view : views_) {
    if (view.is_live) oldest_epoch_ = std::min(oldest_epoch_, view.epoch);
  }
  count_room();
}

void Copies::forget(bool answers_too) {
  hide_all(filled_);
  job_.forget_sightings();
  if (answers_too) job_.forget_answers();
}

Copies::Line*& Copies::bucket_of(uint64_t address, uint16_t owner) {
  return buckets_[((address + owner) * 0x9e3779b97f4a7c15ULL >> 40U) & bucket_mask_];
}

// The newest version.
Copies::Line* Copies::find(uint64_t address, uint16_t owner) {
  for (Line* line = bucket_of(address, owner); line != nullptr; line = line->next_in_bucket) {
    if (line->address != address || line->owner != owner) continue;
    line->is_used = true;
    return line;
  }
  return nullptr;
}

Copies::Line& Copies::take_line() {
  if (free_ == nullptr && taken_ < state().copies) return lines_[taken_++];
  while (free_ == nullptr) free_cold_lines();
  return *std::exchange(free_, free_->next);
}

// Versions that nobody sees go first. Then a clock takes each of the first strand's lines out of
// the table, and drops it next time round unless it has been used.
void Copies::free_cold_lines() {
  size_t freed = 0;
  for (size_t looked = 0; looked < taken_ || freed < taken_ / 16; ++looked) {
    Line& line = lines_[hand_++ % taken_];
    if (!line.is_taken || line.owner != 0) continue;
    if (line.until > oldest_epoch_) {
      if (looked < taken_) continue;
      hide(line.address);
      if (std::exchange(line.is_used, false)) continue;
    }
    drop(line);
    ++freed;
  }
}

void Copies::drop(Line& line) {
  hide(line.address);
  Line** link = &bucket_of(line.address, line.owner);
  while (*link != &line) link = &(*link)->next_in_bucket;
  *link = line.next_in_bucket;
  if (line.until == UINT32_MAX) --(line.owner == 0 ? first_lines_ : own_lines_);
  line.is_taken = false;
  line.next = std::exchange(free_, &line);
}

void Copies::count_room() const {
  const size_t all = state().copies;
  state().is_crowded = own_lines_ + std::min(first_lines_, all * 3 / 8) >= all * 3 / 4 ? 1 : 0;
}

// A store is made after this returns. Hiding both lines brings their next use here, where the
// stored bytes are put in place first.
Place Copies::join(uint64_t address, size_t size, bool write) {
  const uint64_t second = line_of(address) + kLineBytes;
  const size_t head = second - address;
  const Place start = access(address, head, write);
  const Place rest = start == 0 ? 0 : access(second, size - head, write);
  if (rest == 0 || rest == start + head) return rest == 0 ? 0 : start;
  move_bytes(runtime::place_of(&joined_), start, head);
  move_bytes(runtime::place_of(&joined_[head]), rest, size - head);
  if (write) {
    hide(line_of(address));
    hide(second);
    joined_address_ = address;
    joined_written_ = size;
  }
  return runtime::place_of(&joined_);
}

void Copies::write_back_joined() {
  const size_t size = std::exchange(joined_written_, 0);
  for (size_t done = 0, part = 0; done < size; done += part) {
    part = std::min(size - done, kLineBytes - (joined_address_ + done) % kLineBytes);
    if (const Place place = access(joined_address_ + done, part, true)) {
      move_bytes(place, runtime::place_of(&joined_[done]), part);
    }
  }
}

}  // namespace pagelend::ahead::runtime
