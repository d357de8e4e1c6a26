#include "agent/files/read_notes.h"

#include <fcntl.h>
#include <unistd.h>

#include <bit>

#include "agent/files/index_reads.h"
#include "agent/files/named_indexes.h"
#include "agent/files/opened_files.h"
#include "agent/hooks/grant.h"
#include "agent/process.h"

namespace pagelend::agent {
namespace {

/// Beside a shorter read, asking for the file's position would be felt.
constexpr size_t kMinReadBytes = size_t{32} << 10U;
constexpr size_t kMinRunBytes = size_t{1} << 20U;
/// A note takes about as long as reading a megabyte. So a program that streams a file through a
/// shorter buffer than this makes only a few.
constexpr size_t kLongRunBytes = size_t{16} << 20U;
constexpr uint32_t kMaxShortRuns = 16;

/// Reads that put neighbouring bytes of a file side by side. Threads may mix theirs up.
struct Run {
  std::atomic<int> fd;
  /// Where the file's byte 0 would be.
  std::atomic<uintptr_t> origin;
  std::atomic<uintptr_t> start;
  std::atomic<uintptr_t> noted_until;
  /// Of this descriptor.
  std::atomic<uint32_t> short_runs;
};
constinit Run run{};
constinit std::atomic<bool> is_unwanted = false;

[[gnu::noinline]] bool has_much_after(int fd, uint64_t position) {
  struct stat file{};
  return look_at(fd, AT_STATX_DONT_SYNC, file) && S_ISREG(file.st_mode) &&
         static_cast<uint64_t>(file.st_size) >= position + kMinRunBytes;
}

[[gnu::noinline]] void tell_node(int fd, Range buffer, uintptr_t origin) {
  const Range range{round_up(buffer.start, kOsPageBytes), round_up(buffer.end, kOsPageBytes)};
  const job::ReadSource source{range.start - origin, static_cast<uint16_t>(fd),
                               is_named_index(fd) ? 1U : 0U};
  if (Session().call(job::Call::Kind::note_read, range, std::bit_cast<uint64_t>(source)) < 0)
    is_unwanted = true;
}

}  // namespace

// A run that goes on is noted for as much again, so its notes are few.
void note_read(int fd, const void* data, size_t bytes, off_t offset) {
  if (bytes < kMinReadBytes || process == nullptr || process->control == nullptr || is_unwanted ||
      fd > UINT16_MAX || !may_open_files()) {
    return;
  }
  // Of any other file the node makes only advice, which is not worth a wait to a job that fits.
  if (may_be_granted() && !is_index(fd)) return;
  if (offset < 0) offset = sys(SYS_lseek, fd, 0, SEEK_CUR);
  const auto start = reinterpret_cast<uintptr_t>(data);
  const uintptr_t end = start + bytes;
  if (offset < 0 || end < start || end > job::kEverywhere.end / 2) return;
  const uintptr_t origin = start - offset;
  const bool is_same_file = run.fd.exchange(fd) == fd && offset != 0;
  if (!is_same_file) run.short_runs = 0;
  if (run.origin.exchange(origin) != origin || !is_same_file || start <= run.start)
    run.start = run.noted_until = start;
  const uintptr_t first = std::min<uintptr_t>(run.start, start);
  if (end <= run.noted_until || end - first < kMinRunBytes ||
      (end - first < kLongRunBytes && ++run.short_runs > kMaxShortRuns) ||
      !has_much_after(fd, first - origin)) {
    return;
  }
  run.noted_until = end + (start - first);
  if (!is_index_of_silent_node(fd)) tell_node(fd, {first, end + (start - first)}, origin);
}

void before_lease() {
  if (process == nullptr || is_unwanted.exchange(true) || process->control == nullptr) return;
  Session().call(job::Call::Kind::note_read, {});
}

}  // namespace pagelend::agent
