#include "agent/protections.h"

#include <fcntl.h>

#include <charconv>

namespace pagelend::agent {
namespace {

/// Each line starts as "7f00-7f10 rw-p". Gives the victims that lie beyond that mapping.
std::span<Victim> apply_line(const char* line, const char* end, std::span<Victim> victims) {
  Range range;
  const char* flags = std::from_chars(line, end, range.start, 16).ptr;
  flags = std::from_chars(flags + 1, end, range.end, 16).ptr + 1;
  const int protection = (flags[0] == 'r' ? PROT_READ : 0) | (flags[1] == 'w' ? PROT_WRITE : 0) |
                         (flags[2] == 'x' ? PROT_EXEC : 0);
  for (; !victims.empty() && victims.front().address < range.end; victims = victims.subspan(1)) {
    Victim& victim = victims.front();
    if (victim.fate == Victim::Fate::unmatched && range.contains(victim.address)) {
      victim.protection = static_cast<uint8_t>(protection);
    }
  }
  return victims;
}

}  // namespace

void look_up_protections(std::span<Victim> victims) {
  for (Victim& victim : victims) victim.protection = PROT_NONE;
  const long file = sys(SYS_open, "/proc/thread-self/maps", O_RDONLY | O_CLOEXEC);
  char text[4096];
  char line[48] = {};
  size_t length = 0;
  for (long bytes = 0; !victims.empty() && (bytes = sys(SYS_read, file, text, sizeof text)) > 0;) {
    for (const char letter : std::span(text, bytes)) {
      if (length < sizeof line) line[length++] = letter;
      if (letter != '\n') continue;
      victims = apply_line(line, line + length, victims);
      length = 0;
    }
  }
  sys(SYS_close, file);
}

}  // namespace pagelend::agent
