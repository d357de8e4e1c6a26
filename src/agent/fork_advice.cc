#include "agent/fork_advice.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <charconv>
#include <cstring>

namespace pagelend::agent {
namespace {

/// One kind of advice, told for all addresses in ascending order.
struct Advice {
  const char* flag;
  int given;
  int not_given;
  uintptr_t told = 0;

  void tell(const Session& session, Range range) {
    if (told < range.start) session.call(job::Call::Kind::on_fork, {told, range.start}, not_given);
    if (!range.empty()) session.call(job::Call::Kind::on_fork, range, given);
    told = range.end;
  }
};

/// Long lines are cut short. False if the file could not be read to its end.
template <class Visit>
bool each_line(const char* path, Visit visit) {
  const long file = sys(SYS_open, path, O_RDONLY | O_CLOEXEC);
  char block[2048] = {};
  char line[256];
  size_t length = 0;
  long bytes = 0;
  while ((bytes = sys(SYS_read, file, block, sizeof block)) > 0) {
    for (long i = 0; i < bytes; ++i) {
      if (block[i] == '\n') {
        line[length] = '\0';
        visit(line, line + length);
        length = 0;
      } else if (length + 1 < sizeof line) {
        line[length++] = block[i];
      }
    }
  }
  sys(SYS_close, file);
  return bytes == 0;
}

}  // namespace

void tell_fork_advice(const Session& session) {
  Advice kinds[] = {{" wf", MADV_WIPEONFORK, MADV_KEEPONFORK}, {" dc", MADV_DONTFORK, MADV_DOFORK}};
  Range mapping;
  const bool whole = each_line("/proc/thread-self/smaps", [&](const char* line, const char* end) {
    uintptr_t start = 0;
    if (const char* dash = std::from_chars(line, end, start, 16).ptr; *dash == '-') {
      mapping.start = start;
      std::from_chars(dash + 1, end, mapping.end, 16);
    } else if (std::strncmp(line, "VmFlags:", 8) == 0 && std::strstr(line, " uw") != nullptr) {
      for (Advice& advice : kinds) {
        if (std::strstr(line, advice.flag) != nullptr) advice.tell(session, mapping);
      }
    }
  });
  if (!whole) return;
  for (Advice& advice : kinds) advice.tell(session, {job::kEverywhere.end, job::kEverywhere.end});
}

}  // namespace pagelend::agent
