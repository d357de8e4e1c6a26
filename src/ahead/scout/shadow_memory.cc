#include "ahead/scout/shadow_memory.h"

#include <algorithm>

namespace pagelend::ahead {
namespace {

uint64_t line_of(uint64_t address) { return address & ~(kLineBytes - 1); }

}  // namespace

ShadowMemory::ShadowMemory(const JobMemory& job, LineTable& table,
                           std::function<void(Sighting)> sighted)
    : job_(job),
      table_(table),
      sighted_(std::move(sighted)),
      copies_(kLines),
      lines_(kLines),
      slots_(table.size()) {}

std::byte* ShadowMemory::access(uint64_t address, size_t size, bool write) {
  write_back_joined();
  const uint64_t start = line_of(address);
  if (start != line_of(address + size - 1)) return join(address, size, write);
  Line& line = find(start);
  if (write && !std::exchange(line.written, true)) report({.address = start, .written = 1});
  std::byte* copy = copy_of(line).data();
  table_[slot_of(start)] = {start, line.written ? start : LineSlot::kNoLine, copy};
  return copy + (address - start);
}

void ShadowMemory::copy(uint64_t to, uint64_t from, size_t size) {
  Copy piece;  // NOLINT(*-member-init): it is filled before it is read.
  for (size_t done = 0; done < size; done += piece.size()) {
    const size_t part = std::min(size - done, piece.size());
    std::copy_n(access(from + done, part, false), part, piece.data());
    std::copy_n(piece.data(), part, access(to + done, part, true));
  }
}

void ShadowMemory::clear() {
  for (size_t i = 0; i < std::min(taken_, kLines); ++i) drop(lines_[i]);
  taken_ = 0;
  joined_written_ = 0;
}

ShadowMemory::Line& ShadowMemory::find(uint64_t address) {
  Line*& first = slots_[slot_of(address)];
  for (Line* line = first; line != nullptr; line = line->next_in_slot) {
    if (line->address == address) return *line;
  }
  Line& line = take_line();
  line = {.address = address, .next_in_slot = first};
  first = &line;
  const bool missing = job_.read_present(address, copy_of(line)) != kLineBytes;
  if (missing) copy_of(line).fill(std::byte{0});
  report({.address = address, .missing = missing});
  return line;
}

void ShadowMemory::report(Sighting sighting) const {
  if (JobMemory::can_be_mapped(sighting.address)) sighted_(sighting);
}

// A clock with two hands. The first takes a line out of the table, and using the line puts it back.
// The second takes the line if that has not happened.
ShadowMemory::Line& ShadowMemory::take_line() {
  while (true) {
    hide(lines_[(taken_ + kLines / 2) % kLines].address);
    Line& line = lines_[taken_++ % kLines];
    if (in_table(line.address)) continue;
    drop(line);
    return line;
  }
}

void ShadowMemory::drop(Line& line) {
  hide(line.address);
  for (Line** link = &slots_[slot_of(line.address)]; *link != nullptr;
       link = &(*link)->next_in_slot) {
    if (*link != &line) continue;
    *link = line.next_in_slot;
    break;
  }
  line = {};
}

void ShadowMemory::hide(uint64_t address) {
  if (in_table(address)) table_[slot_of(address)] = {};
}

bool ShadowMemory::in_table(uint64_t address) const {
  return address != LineSlot::kNoLine && table_[slot_of(address)].address == address;
}

// A store is made after this returns. Hiding both lines brings their next use here, where the
// stored bytes are put in place first.
std::byte* ShadowMemory::join(uint64_t address, size_t size, bool write) {
  const uint64_t second = line_of(address) + kLineBytes;
  const size_t head = second - address;
  std::copy_n(access(address, head, false), head, joined_.data());
  std::copy_n(access(second, size - head, false), size - head, joined_.data() + head);
  if (write) {
    hide(line_of(address));
    hide(second);
    joined_address_ = address;
    joined_written_ = size;
  }
  return joined_.data();
}

void ShadowMemory::write_back_joined() {
  const size_t size = std::exchange(joined_written_, 0);
  if (size == 0) return;
  const size_t head = kLineBytes - joined_address_ % kLineBytes;
  std::copy_n(joined_.data(), head, access(joined_address_, head, true));
  std::copy_n(joined_.data() + head, size - head,
              access(joined_address_ + head, size - head, true));
}

}  // namespace pagelend::ahead
