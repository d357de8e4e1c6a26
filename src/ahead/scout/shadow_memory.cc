#include "ahead/scout/shadow_memory.h"

#include <algorithm>
#include <bit>

namespace pagelend::ahead {

ShadowMemory::ShadowMemory(const JobMemory& job, LineTable& table, size_t bytes,
                           std::function<void(Sighting)> sighted)
    : job_(job),
      table_(table),
      sighted_(std::move(sighted)),
      copies_(new Copy[bytes / kLineBytes]),
      lines_(bytes / kLineBytes),
      buckets_(std::bit_ceil(2 * lines_.size())) {}

void ShadowMemory::start(const Registers& registers, bool waits) {
  joined_written_ = 0;
  for (size_t i = 0; i < std::min(taken_, lines_.size()); ++i) drop(lines_[i]);
  hide_shown();
  free_.clear();
  for (View& view : views_) view = {};
  taken_ = strand_ = oldest_epoch_ = 0;
  waits_ = waits;
  if (waits) given_up_.fill(0);
  stacks_.load(job_, registers, waits);
}

std::byte* ShadowMemory::access(uint64_t address, size_t size, bool write) {
  write_back_joined();
  lacking_ = 0;
  const uint64_t start = line_of(address);
  if (stacks_.has(strand_, address) && stacks_.has(strand_, address + size - 1)) {
    return show(start, stacks_.at(strand_, start), true, false) + (address - start);
  }
  if (start != line_of(address + size - 1)) return join(address, size, write);
  std::byte* copy = write ? this->write(address) : read(address);
  if (lacking_ != 0) report({.address = address, .missing = 1, .written = write});
  return copy == nullptr ? nullptr : copy + (address - start);
}

std::byte* ShadowMemory::access_lines(const LineView& view, uint64_t address, size_t size) {
  write_back_joined();
  for (size_t done = 0, part = 0; done < size; done += part) {
    lacking_ = address + done;
    part = std::min(size - done, lines::kLineBytes - lacking_ % lines::kLineBytes);
    const std::byte* line = view.find(lacking_);
    if (line != nullptr) {
      std::copy_n(line + lacking_ % lines::kLineBytes, part, &joined_[done]);
    } else if (view.has_come(lacking_) && view.find(lacking_) == nullptr) {
      return access(address, size, false);
    } else {
      report({.address = lacking_, .missing = 1, .line = 1});
      return nullptr;
    }
  }
  lacking_ = 0;
  report({.address = address, .line = 1});
  return joined_.data();
}

std::byte* ShadowMemory::read(uint64_t address) {
  const uint64_t start = line_of(address);
  if (const Line* own = strand_ == 0 ? nullptr : find(start, strand_)) {
    return show(start, copy_of(*own), true, true);
  }
  if (stacks_.has(0, start)) return show(start, stacks_.at(0, start), false, false);
  // Versions that are too new for this strand still make it differ from others.
  bool is_for_all = true;
  for (Line* line = bucket_of(start, 0); line != nullptr; line = line->next_in_bucket) {
    if (line->address != start || line->owner != 0) continue;
    is_for_all &= line->since <= oldest_epoch_;
    if (line->since > views_[strand_].epoch) continue;
    line->is_used = true;
    return show(start, copy_of(*line), false, is_for_all);
  }
  const Line* line = find(start, kJob);
  if (line == nullptr) line = load(address);
  return line == nullptr ? nullptr : show(start, copy_of(*line), false, is_for_all);
}

std::byte* ShadowMemory::write(uint64_t address) {
  const uint64_t start = line_of(address);
  const uint32_t epoch = views_[strand_].epoch;
  Line* line = find(start, strand_);
  if (line != nullptr && strand_ == 0 && oldest_epoch_ == epoch) line->since = epoch;
  if (line != nullptr && line->since == epoch) {
    return show(start, copy_of(*line), true, strand_ != 0);
  }
  if (strand_ != 0 && own_lines_ >= lines_.size() * 5 / 8) return nullptr;
  // That has just been used, so the clock spares it.
  const std::byte* before = read(address);
  if (before == nullptr) return nullptr;
  line != nullptr ? void(line->until = epoch) : report({.address = address, .written = 1});
  line = &add(start, strand_, before);
  if (strand_ != 0) views_[strand_].own.push_back(line);
  return show(start, copy_of(*line), true, strand_ != 0);
}

std::byte* ShadowMemory::show(uint64_t address, std::byte* copy, bool is_writable,
                              bool is_for_all) {
  if (!is_for_all) {
    if (shown_.size() == table_.size()) hide_shown();
    shown_.push_back(address);
  }
  table_[slot_of(address)] = {address, is_writable ? address : LineSlot::kNoLine, copy};
  return copy;
}

ShadowMemory::Line* ShadowMemory::load(uint64_t address) {
  Copy bytes;  // NOLINT(*-member-init): it is filled at once.
  const uint64_t page = address / kSmallPageBytes;
  const bool missing = job_.read_present(line_of(address), bytes) != kLineBytes;
  if (missing && waits_) {
    // Nothing that a phantom reads is made up, so a null pointer shows that it is lost.
    if (strand_ != 0 && address < kSmallPageBytes) return nullptr;
    if (JobMemory::can_be_mapped(address) && given_up_[page % given_up_.size()] != page) {
      lacking_ = address;
      return nullptr;
    }
  }
  if (!missing && given_up_[page % given_up_.size()] == page)
    given_up_[page % given_up_.size()] = 0;
  if (missing) bytes.fill(std::byte{0});
  if (!missing || !waits_) report({.address = address, .missing = missing});
  return &add(line_of(address), kJob, bytes.data());
}

bool ShadowMemory::has_come(uint64_t address) {
  return find(line_of(address), kJob) != nullptr || load(address) != nullptr;
}

void ShadowMemory::give_up(uint64_t address) {
  const uint64_t page = address / kSmallPageBytes;
  given_up_[page % given_up_.size()] = page;
}

bool ShadowMemory::copy(uint64_t to, uint64_t from, size_t size) {
  Copy piece;  // NOLINT(*-member-init): it is filled before it is read.
  for (size_t part = 0; size > 0; to += part, from += part, size -= part) {
    part = std::min(size, kLineBytes - std::max(to % kLineBytes, from % kLineBytes));
    const std::byte* source = access(from, part, false);
    if (source == nullptr) return false;
    std::copy_n(source, part, piece.data());
    std::byte* target = access(to, part, true);
    if (target == nullptr) return false;
    std::copy_n(piece.data(), part, target);
  }
  return true;
}

void ShadowMemory::split(size_t strand, uint64_t stack_pointer, uint64_t top) {
  write_back_joined();
  hide_shown();
  views_[strand].epoch = views_[0].epoch++;
  views_[strand].is_live = true;
  stacks_.split(strand, stack_pointer);
  if (stacks_.has(strand, stack_pointer))
    std::memcpy(stacks_.at(strand, stack_pointer), &top, sizeof top);
}

void ShadowMemory::switch_to(size_t strand) {
  write_back_joined();
  hide_shown();
  for (const Line* line : views_[strand_].own) hide(line->address);
  strand_ = strand;
  for (const Line* line : views_[strand_].own) show(line->address, copy_of(*line), true, true);
  stacks_.use(strand);
}

void ShadowMemory::end(size_t strand) {
  if (strand == strand_) joined_written_ = 0;
  View& ended = views_[strand];
  for (Line* line : ended.own) drop(*line);
  free_.insert(free_.end(), ended.own.begin(), ended.own.end());
  ended.own.clear();
  ended.is_live = false;
  oldest_epoch_ = views_[0].epoch;
  for (const View& view : views_) {
    if (view.is_live) oldest_epoch_ = std::min(oldest_epoch_, view.epoch);
  }
}

ShadowMemory::Line*& ShadowMemory::bucket_of(uint64_t address, uint16_t owner) {
  return buckets_[((address + owner) * 0x9e3779b97f4a7c15ULL >> 40U) & (buckets_.size() - 1)];
}

// The newest version.
ShadowMemory::Line* ShadowMemory::find(uint64_t address, uint16_t owner) {
  for (Line* line = bucket_of(address, owner); line != nullptr; line = line->next_in_bucket) {
    if (line->address != address || line->owner != owner) continue;
    line->is_used = true;
    return line;
  }
  return nullptr;
}

ShadowMemory::Line& ShadowMemory::add(uint64_t address, uint16_t owner, const std::byte* bytes) {
  Line& line = take_line();
  std::memmove(copy_of(line), bytes, kLineBytes);
  line = {.address = address,
          .next_in_bucket = std::exchange(bucket_of(address, owner), &line),
          .since = views_[strand_].epoch,
          .owner = owner,
          .is_used = true};
  if (owner != kJob) ++(owner == 0 ? first_lines_ : own_lines_);
  return line;
}

// A clock. It takes a line out of the table, and drops it next time round unless it has been used.
ShadowMemory::Line& ShadowMemory::take_line() {
  if (!free_.empty()) {
    Line& line = *free_.back();
    free_.pop_back();
    return line;
  }
  const bool is_tight = first_lines_ + own_lines_ > lines_.size() * 3 / 4;
  while (true) {
    Line& line = lines_[taken_++ % lines_.size()];
    if (line.until > oldest_epoch_) {
      if (line.owner != kJob && (line.owner != 0 || !is_tight)) continue;
      hide(line.address);
      if (std::exchange(line.is_used, false)) continue;
    }
    drop(line);
    return line;
  }
}

void ShadowMemory::drop(Line& line) {
  if (line.address == LineSlot::kNoLine) return;
  hide(line.address);
  Line** link = &bucket_of(line.address, line.owner);
  while (*link != &line) link = &(*link)->next_in_bucket;
  *link = line.next_in_bucket;
  if (line.owner != kJob) --(line.owner == 0 ? first_lines_ : own_lines_);
  line = {};
}

void ShadowMemory::hide(uint64_t address) {
  if (table_[slot_of(address)].address == address) table_[slot_of(address)] = {};
}

void ShadowMemory::hide_shown() {
  for (const uint64_t address : shown_) hide(address);
  shown_.clear();
}

void ShadowMemory::report(Sighting sighting) const {
  if (JobMemory::can_be_mapped(sighting.address)) sighted_(sighting);
}

// A store is made after this returns. Hiding both lines brings their next use here, where the
// stored bytes are put in place first.
std::byte* ShadowMemory::join(uint64_t address, size_t size, bool write) {
  const uint64_t second = line_of(address) + kLineBytes;
  const size_t head = second - address;
  for (const auto& [from, bytes] : {std::pair(address, head), {second, size - head}}) {
    const std::byte* part = access(from, bytes, write);
    if (part == nullptr) return nullptr;
    std::copy_n(part, bytes, &joined_[from - address]);
  }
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
  for (const auto& [offset, bytes] : {std::pair(size_t{0}, head), {head, size - head}}) {
    if (std::byte* part = access(joined_address_ + offset, bytes, true)) {
      std::copy_n(&joined_[offset], bytes, part);
    }
  }
}

}  // namespace pagelend::ahead
