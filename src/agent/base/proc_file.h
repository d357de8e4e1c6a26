#pragma once

#include <fcntl.h>

#include <span>
#include <string_view>
#include <utility>

#include "agent/base/system.h"

namespace pagelend::agent {

/// A file of /proc. One that cannot be opened reads as empty.
class ProcFile {
 public:
  explicit ProcFile(const char* path) : fd_(sys(SYS_open, path, O_RDONLY | O_CLOEXEC)) {}
  ProcFile(const ProcFile&) = delete;
  ProcFile& operator=(const ProcFile&) = delete;
  ~ProcFile() { sys(SYS_close, fd_); }

  /// Gives the part of `room` that has been filled.
  template <class T>
  std::span<T> read(std::span<T> room, size_t first) const {
    const long bytes = sys(SYS_pread64, fd_, room.data(), room.size_bytes(), first * sizeof(T));
    return room.first(failed(bytes) ? 0 : bytes / sizeof(T));
  }

 private:
  long fd_;
};

/// Visits the start of each line, until `visit` gives false.
template <class Visit>
void for_each_line(const char* path, Visit visit) {
  const ProcFile file(path);
  char room[1024];
  char line[96];
  size_t length = 0;
  for (size_t position = 0;;) {
    const std::span<char> text = file.read(std::span<char>(room), position);
    if (text.empty()) return;
    position += text.size();
    for (const char letter : text) {
      if (letter == '\n') {
        if (!visit(std::string_view(line, std::exchange(length, 0)))) return;
      } else if (length < sizeof line) {
        line[length++] = letter;
      }
    }
  }
}

struct OwnMapping {
  /// From a line of maps, or the first of an entry of smaps.
  explicit OwnMapping(std::string_view line) {
    enum Field : uint8_t { start, end, access, offset, device, inode, name };
    int field = start;
    for (const char letter : line) {
      if (letter == (field == start ? '-' : ' ')) {
        field = std::min<int>(field + 1, name);
      } else if (field <= end) {
        uintptr_t& address = field == start ? range.start : range.end;
        address = address * 16 + (letter <= '9' ? letter - '0' : letter - 'a' + 10);
      } else if (field == access) {
        protection |= (letter == 'r' ? PROT_READ : 0) | (letter == 'w' ? PROT_WRITE : 0) |
                      (letter == 'x' ? PROT_EXEC : 0);
      } else {
        has_file |= field == inode && letter != '0';
      }
    }
    is_readable = (protection & PROT_READ) != 0;
  }

  Range range;
  int protection = PROT_NONE;
  bool is_readable = false;
  bool has_file = false;
};

/// Visits this process's mappings in the order of their addresses, until `visit` gives false.
template <class Visit>
void for_each_mapping(Visit visit) {
  for_each_line("/proc/thread-self/maps",
                [&](std::string_view line) { return visit(OwnMapping(line)); });
}

}  // namespace pagelend::agent
