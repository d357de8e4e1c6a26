#include "agent/hooks/marks.h"

#include <sys/mman.h>

#include "agent/base/proc_file.h"
#include "agent/process.h"

namespace pagelend::agent {
namespace {

constinit std::atomic<bool> has_marks = false;
constinit std::atomic<uintptr_t> seals_start = UINTPTR_MAX;
constinit std::atomic<uintptr_t> seals_end = 0;

bool has_flag(std::string_view flags, std::string_view wanted) {
  while (!flags.empty() && !flags.starts_with(wanted)) flags.remove_prefix(1);
  return !flags.empty();
}

struct Marked {
  Range range;
  bool is_locked = false;
  bool is_not_dumped = false;
  bool is_not_forked = false;
};

/// Reading smaps takes long in a large process, so one reading serves all replacements until a hook
/// changes anything.
struct Survey {
  bool covers(Range range) const {
    return number == process->number && changes_made == process->changes_made &&
           covered.within(range) == range;
  }
  bool is_full() const { return count == std::size(marked); }

  void take_from(uintptr_t start) {
    number = process->number;
    changes_made = process->changes_made;
    count = 0;
    Range mapping;
    for_each_line("/proc/thread-self/smaps", [&](std::string_view line) {
      // The names of an entry's fields start with a capital.
      if (line[0] < 'A' || line[0] > 'Z') mapping = OwnMapping(line).range;
      if (!line.starts_with("VmFlags:") || mapping.end <= start) return true;
      const Marked found{mapping, has_flag(line, " lo"), has_flag(line, " dd"),
                         has_flag(line, " dc")};
      if (found.is_locked || found.is_not_dumped || found.is_not_forked) marked[count++] = found;
      return !is_full();
    });
    covered = {start, mapping.end};
  }

  /// The process that took it, which a forked child is not.
  uint64_t number = 0;
  uint64_t changes_made = 0;
  Range covered;
  size_t count = 0;
  Marked marked[4096];
};
constinit Survey survey;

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

// No hook counts a lock as a change.
Marks::Marks(Range range) : is_locked_(is_any_locked(range)) {
  if (!has_marks && !is_locked_) return;
  range_ = range;
  if (is_locked_ || !survey.covers(range)) survey.take_from(0);
  if (!survey.covers(range) && survey.is_full()) survey.take_from(range.start);
}

void Marks::restore() const {
  for (const Marked& each : std::span(survey.marked, survey.count)) {
    const Range part = each.range.within(range_);
    if (part.empty()) continue;
    if (each.is_locked && is_locked_) sys(SYS_mlock2, part.start, part.bytes(), MLOCK_ONFAULT);
    if (each.is_not_dumped) advise(part, MADV_DONTDUMP);
    if (each.is_not_forked) advise(part, MADV_DONTFORK);
  }
}

}  // namespace pagelend::agent
