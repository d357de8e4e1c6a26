#include "agent/marks.h"

#include <sys/mman.h>

#include "agent/proc_file.h"

namespace pagelend::agent {
namespace {

constinit std::atomic<bool> has_marks = false;
constinit std::atomic<uintptr_t> seals_start = UINTPTR_MAX;
constinit std::atomic<uintptr_t> seals_end = 0;

bool has_flag(std::string_view flags, std::string_view wanted) {
  while (!flags.empty() && !flags.starts_with(wanted)) flags.remove_prefix(1);
  return !flags.empty();
}

}  // namespace

void note_mark() { has_marks = true; }

void note_seal(Range range) {
  seals_start = std::min<uintptr_t>(seals_start, range.start);
  seals_end = std::max<uintptr_t>(seals_end, range.end);
}

bool may_be_sealed(Range range) { return range.start < seals_end && seals_start < range.end; }

// Only a locked mapping refuses to be invalidated.
bool is_any_locked(Range range) {
  return sys(SYS_msync, range.start, range.bytes(), MS_INVALIDATE) == -EBUSY;
}

// Reading smaps takes long in a large process.
Marks::Marks(Range range) {
  if (!has_marks && !is_any_locked(range)) return;
  Range mapping;
  for_each_line("/proc/thread-self/smaps", [&](std::string_view line) {
    // The names of an entry's fields start with a capital.
    if (line[0] < 'A' || line[0] > 'Z') mapping = OwnMapping(line).range;
    if (line.starts_with("VmFlags:") && mapping.overlaps(range)) {
      add({mapping.within(range), has_flag(line, " lo"), has_flag(line, " dd"),
           has_flag(line, " dc")});
    }
    return mapping.start < range.end;
  });
}

// A child must not lack memory that it should have, and the other two marks do no harm.
void Marks::add(const Marked& marked) {
  if (!marked.is_locked && !marked.is_not_dumped && !marked.is_not_forked) return;
  if (count_ < std::size(marked_)) return void(marked_[count_++] = marked);
  Marked& last = marked_[count_ - 1];
  last = {{last.range.start, marked.range.end},
          last.is_locked || marked.is_locked,
          last.is_not_dumped || marked.is_not_dumped};
}

void Marks::restore() const {
  for (const Marked& each : std::span(marked_, count_)) {
    if (each.is_locked) sys(SYS_mlock2, each.range.start, each.range.bytes(), MLOCK_ONFAULT);
    if (each.is_not_dumped) advise(each.range, MADV_DONTDUMP);
    if (each.is_not_forked) advise(each.range, MADV_DONTFORK);
  }
}

}  // namespace pagelend::agent
