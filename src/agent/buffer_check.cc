#include "agent/buffer_check.h"

#include <fcntl.h>

#include <span>

namespace pagelend::agent {
namespace {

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

// Each line starts "START-END ", in hexadecimal and in the order of addresses.
template <class Probe>
bool probe_mappings(Range buffer, Probe probe) {
  const ProcFile maps("/proc/thread-self/maps");
  char room[1024];
  uintptr_t end = 0;
  enum : uint8_t { in_start, in_end, in_rest } field = in_start;
  for (size_t position = 0;;) {
    const std::span<char> text = maps.read(std::span<char>(room), position);
    if (text.empty()) return false;
    position += text.size();
    for (const char letter : text) {
      if (letter == '\n') {
        field = in_start;
      } else if (field == in_start && letter == '-') {
        field = in_end;
        end = 0;
      } else if (field == in_end && letter != ' ') {
        end = end * 16 + (letter <= '9' ? letter - '0' : letter - 'a' + 10);
      } else if (field == in_end) {
        field = in_rest;
        if (end >= buffer.end) return true;
        if (end > buffer.start && !probe(end)) return false;
      }
    }
  }
}

// Before Linux 6.15 a guard has no flag of its own, and looks swapped out.
template <class Probe>
bool probe_guards(Range buffer, Probe probe) {
  constexpr uint64_t kWriteProtected = uint64_t{1} << 57U;
  constexpr uint64_t kGuard = uint64_t{1} << 58U;
  constexpr uint64_t kSwapped = uint64_t{1} << 62U;
  const ProcFile pagemap("/proc/thread-self/pagemap");
  uint64_t room[256];
  for (uintptr_t at = round_up(buffer.start, kOsPageBytes); at < buffer.end;) {
    const std::span<uint64_t> entries = pagemap.read(std::span<uint64_t>(room), at / kOsPageBytes);
    if (entries.empty()) return false;
    for (size_t i = 0; i < entries.size() && at < buffer.end; ++i, at += kOsPageBytes) {
      const bool suspect =
          (entries[i] & kGuard) != 0 || (entries[i] & (kSwapped | kWriteProtected)) == kSwapped;
      if (suspect && !probe(at)) return false;
    }
  }
  return true;
}

}  // namespace

bool is_writable_throughout(Range buffer, int fd, off_t offset) {
  const auto probe = [&](uintptr_t at) {
    return sys(SYS_pread64, fd, at, 1, offset + (at - buffer.start)) == 1;
  };
  return probe(buffer.start) && probe_mappings(buffer, probe) && probe_guards(buffer, probe);
}

}  // namespace pagelend::agent
