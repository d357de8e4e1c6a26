#include "agent/files/anchors.h"

#include <sys/mman.h>

#include <span>
#include <utility>

namespace pagelend::agent {
namespace {

constexpr size_t kMaxAnchors = 8192;
constexpr int kReserved = MAP_PRIVATE | MAP_ANONYMOUS;

/// What is left of a mapping.
struct Part {
  Range range;
  size_t anchor = 0;
};

long reservation = 0;
/// Of each anchor.
uint16_t uses[kMaxAnchors];
bool are_shared[kMaxAnchors];
bool are_writable[kMaxAnchors];
/// An empty one is unused.
Part parts[2 * kMaxAnchors];
size_t parts_ever_used = 0;

uintptr_t address_of(size_t anchor) { return reservation + anchor * kOsPageBytes; }

std::span<Part> all_parts() { return {parts, parts_ever_used}; }

// With no room for the part, its anchor stays for good.
void add(Range range, size_t anchor) {
  if (range.empty()) return;
  ++uses[anchor];
  Part* free = std::find_if(parts, parts + parts_ever_used,
                            [](const Part& part) { return part.range.empty(); });
  if (free == std::end(parts)) return;
  *free = {range, anchor};
  parts_ever_used = std::max<size_t>(parts_ever_used, free - parts + 1);
}

void drop_use(size_t anchor) {
  if (--uses[anchor] > 0) return;
  sys(SYS_mmap, address_of(anchor), kOsPageBytes, PROT_NONE, kReserved | MAP_FIXED, -1, 0);
}

}  // namespace

void reserve_anchors() {
  reservation = sys(SYS_mmap, 0, kMaxAnchors * kOsPageBytes, PROT_NONE, kReserved, -1, 0);
}

// Each has the offset that suits its place, so the kernel makes one mapping of neighbours that keep
// the same open file.
bool anchor(Range mapping, int fd, bool is_shared, bool is_writable) {
  const size_t free = std::ranges::find(uses, 0) - uses;
  if (failed(reservation) || free == kMaxAnchors ||
      failed(sys(SYS_mmap, address_of(free), kOsPageBytes, PROT_NONE, MAP_PRIVATE | MAP_FIXED, fd,
                 free * kOsPageBytes))) {
    return false;
  }
  add(mapping, free);
  are_shared[free] = is_shared;
  are_writable[free] = is_writable;
  return true;
}

bool has_anchor_in(Range range) {
  return std::ranges::any_of(all_parts(),
                             [=](const Part& part) { return part.range.overlaps(range); });
}

void for_each_read_only_anchored(Range range, void (*visit)(Range)) {
  for (const Part& part : all_parts()) {
    if (part.range.overlaps(range) && !are_writable[part.anchor]) visit(part.range.within(range));
  }
}

void mark_anchors_writable(const Session& /*session*/, Range range) {
  for (const Part& part : all_parts()) {
    if (part.range.overlaps(range) && !are_shared[part.anchor]) are_writable[part.anchor] = true;
  }
}

Range first_writable_anchored(const Session& /*session*/, Range range) {
  Range first{range.end, range.end};
  for (const Part& part : all_parts()) {
    const Range common = part.range.within(range);
    if (are_writable[part.anchor] && !common.empty() && common.start < first.start) first = common;
  }
  return first;
}

bool release_anchors(Range range) {
  bool any = false;
  for (Part& part : all_parts()) {
    if (!part.range.overlaps(range)) continue;
    const Part before = std::exchange(part, {});
    add({before.range.start, range.start}, before.anchor);
    add({range.end, before.range.end}, before.anchor);
    drop_use(before.anchor);
    any = true;
  }
  return any;
}

void move_anchor(Range from, Range to, bool keeps_from) {
  const auto moved = std::ranges::find_if(
      all_parts(), [&](const Part& part) { return part.range.contains(from.start); });
  const size_t anchor = moved != all_parts().end() ? moved->anchor : kMaxAnchors;
  if (anchor != kMaxAnchors) ++uses[anchor];
  if (!keeps_from) release_anchors(from);
  release_anchors(to);
  if (anchor == kMaxAnchors) return;
  add(to, anchor);
  drop_use(anchor);
}

}  // namespace pagelend::agent
