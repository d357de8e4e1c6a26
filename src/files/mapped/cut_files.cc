#include "files/mapped/cut_files.h"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <numeric>
#include <string>
#include <utility>

#include "seal/seal.h"

namespace pagelend::pager {
namespace {

constexpr off_t kBlockBytes = 8192;
constexpr off_t kLongestRead = 1 << 20;

/// Only a hole follows it.
off_t end_of_data(int file, off_t bytes) {
  const auto is_hole_from = [file](off_t at) {
    return lseek(file, at, SEEK_DATA) < 0 && errno == ENXIO;
  };
  off_t end = bytes;
  for (off_t start = is_hole_from(bytes - 1) ? 0 : end; end - start > kBlockBytes;) {
    const off_t middle = std::midpoint(start, end);
    (is_hole_from(middle) ? end : start) = middle;
  }
  return end;
}

/// Past the file's end if it cannot be found.
off_t end_of_last_byte(int file, off_t bytes, int leased) {
  std::string buffer;
  for (off_t end = end_of_data(file, bytes); end > 0; end -= std::ssize(buffer)) {
    buffer.resize(std::clamp(2 * std::ssize(buffer), kBlockBytes, kLongestRead));
    const off_t start = std::max<off_t>(end - std::ssize(buffer), 0);
    const ssize_t got = pread(file, buffer.data(), buffer.size(), start);
    // A writer must not wait for a long search.
    if (got <= 0 || (got == kLongestRead && fcntl(leased, F_GETLEASE) != F_RDLCK)) return bytes + 1;
    const size_t last = std::string_view(buffer.data(), got).find_last_not_of('\0');
    if (last != std::string_view::npos) return start + static_cast<off_t>(last) + 1;
  }
  return 0;
}

}  // namespace

bool note_last_data(int file, uint64_t bytes, int leased) {
  const off_t end = end_of_last_byte(file, static_cast<off_t>(bytes), leased);
  return std::cmp_less_equal(end, bytes) && lseek(file, end, SEEK_SET) == end;
}

bool has_been_cut(int file, int64_t ctime_ns) {
  const off_t end = lseek(file, 0, SEEK_CUR);
  struct stat now{};
  if (end <= 0 || (fstat(file, &now) == 0 && FileIdentity::of(now).ctime_ns == ctime_ns))
    return false;
  if (now.st_size > 0 && end == now.st_size + 1) {
    // A cut sets both times, so an mtime past the ctime is a date that the file was given.
    const auto time = [](timespec at) { return std::pair(at.tv_sec, at.tv_nsec); };
    return time(now.st_mtim) <= time(now.st_ctim) &&
           now.st_mtim.tv_sec * 1'000'000'000 + now.st_mtim.tv_nsec > ctime_ns;
  }
  char last = 0;
  return pread(file, &last, 1, end - 1) != 1 || last == 0;
}

}  // namespace pagelend::pager
