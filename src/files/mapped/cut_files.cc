#include "files/mapped/cut_files.h"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <string_view>

#include "seal/seal.h"

namespace pagelend::pager {

// Halving keeps a file of zeros from being read whole.
void note_last_data(int file, uint64_t bytes) {
  std::array<char, 8192> buffer{};
  for (uint64_t end = bytes; end > 0; end = end > buffer.size() ? end / 2 : 0) {
    const auto start = static_cast<off_t>(end - std::min<uint64_t>(end, buffer.size()));
    const ssize_t got = pread(file, buffer.data(), buffer.size(), start);
    if (got <= 0) return;
    const size_t last = std::string_view(buffer.data(), got).find_last_not_of('\0');
    if (last != std::string_view::npos)
      return void(lseek(file, start + static_cast<off_t>(last) + 1, SEEK_SET));
  }
}

bool has_been_cut(int file, int64_t ctime_ns) {
  const off_t end = lseek(file, 0, SEEK_CUR);
  struct stat now{};
  if (end <= 0 || (fstat(file, &now) == 0 && FileIdentity::of(now).ctime_ns == ctime_ns))
    return false;
  char last = 0;
  return pread(file, &last, 1, end - 1) != 1 || last == 0;
}

}  // namespace pagelend::pager
