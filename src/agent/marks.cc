#include "agent/marks.h"

#include <sys/mman.h>

#include <charconv>
#include <cstring>
#include <utility>

#include "agent/proc_file.h"

namespace pagelend::agent {
namespace {

constinit std::atomic<bool> has_marks = false;

/// Gives the start of each line to `visit`, until that gives false.
template <class Visit>
void for_each_line(const char* path, Visit visit) {
  const ProcFile file(path);
  char room[4096];
  char line[160];
  size_t length = 0;
  for (size_t position = 0;;) {
    const std::span<char> text = file.read(std::span<char>(room), position);
    if (text.empty()) return;
    position += text.size();
    for (const char letter : text) {
      if (letter != '\n' && length + 1 < sizeof line) line[length++] = letter;
      if (letter != '\n') continue;
      line[length] = '\0';
      if (!visit(line, line + std::exchange(length, 0))) return;
    }
  }
}

}  // namespace

void note_mark() { has_marks = true; }

// Reading smaps takes long in a large process. Only a locked mapping refuses to be invalidated.
Marks::Marks(Range range) {
  if (!has_marks && sys(SYS_msync, range.start, range.bytes(), MS_INVALIDATE) != -EBUSY) return;
  Range mapping;
  for_each_line("/proc/thread-self/smaps", [&](const char* line, const char* end) {
    Range read;
    const char* dash = std::from_chars(line, end, read.start, 16).ptr;
    if (*dash == '-') {
      std::from_chars(dash + 1, end, read.end, 16);
      mapping = read;
    } else if (std::strncmp(line, "VmFlags:", 8) == 0 && mapping.overlaps(range)) {
      const auto has = [line](const char* flag) { return std::strstr(line, flag) != nullptr; };
      add({mapping.within(range), has(" lo"), has(" dd"), has(" dc")});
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
