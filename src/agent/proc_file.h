#pragma once

#include <fcntl.h>

#include <span>

#include "agent/system.h"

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

struct OwnMapping {
  Range range;
  bool is_readable = false;
  bool has_file = false;
};

/// Visits this process's mappings in the order of their addresses, until `visit` gives false.
template <class Visit>
void for_each_mapping(Visit visit) {
  enum Field : uint8_t { start, end, access, offset, device, inode, name };
  const ProcFile maps("/proc/thread-self/maps");
  char room[1024];
  OwnMapping mapping;
  int field = start;
  for (size_t position = 0;;) {
    const std::span<char> text = maps.read(std::span<char>(room), position);
    if (text.empty()) return;
    position += text.size();
    for (const char letter : text) {
      if (letter == '\n') {
        if (!visit(mapping)) return;
        mapping = {};
        field = start;
      } else if (letter == (field == start ? '-' : ' ')) {
        field = std::min<int>(field + 1, name);
      } else if (field <= end) {
        uintptr_t& address = field == start ? mapping.range.start : mapping.range.end;
        address = address * 16 + (letter <= '9' ? letter - '0' : letter - 'a' + 10);
      } else {
        mapping.is_readable |= field == access && letter == 'r';
        mapping.has_file |= field == inode && letter != '0';
      }
    }
  }
}

}  // namespace pagelend::agent
