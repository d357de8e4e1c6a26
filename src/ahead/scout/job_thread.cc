#include "ahead/scout/job_thread.h"

#include <fcntl.h>

#include <array>
#include <charconv>
#include "os/processes.h"

namespace pagelend::ahead {
namespace {

bool is_device(std::string_view line) {
  const std::string_view path = line.substr(std::min(line.find('/'), line.size()));
  if (path.starts_with("/dev/zero") || path.starts_with("/dev/shm/")) return false;
  return path.starts_with("/dev/") || path.starts_with("/sys/") ||
         line.find("[vfio") != std::string_view::npos;
}

// A file system in memory has no device. Nor has one on a server, which programs are loaded from.
bool may_be_shared_memory(std::string_view line) {
  const auto has = [line](std::string_view text) {
    return line.find(text) != std::string_view::npos;
  };
  if (has(" /memfd:")) return !has(" /memfd:pagelend-") && !has("/libpagelend-agent");
  const bool is_shared = line.substr(line.find(' ') + 4).starts_with('s');
  return has(" /dev/") || (is_shared && has(" 00:"));
}

void for_each_line(const Fd& file, const auto& visit) {
  std::array<char, 4096> piece{};
  std::string text;
  for (off_t offset = 0;;) {
    const ssize_t got = pread(file.get(), piece.data(), piece.size(), offset);
    if (got <= 0) return;
    offset += got;
    text.append(piece.data(), got);
    for (size_t end = 0; (end = text.find('\n')) != std::string::npos; text.erase(0, end + 1)) {
      visit(std::string_view(text).substr(0, end));
    }
  }
}

}  // namespace

pid_t find_thread(pid_t process, pid_t own_id) {
  for (const pid_t thread : threads_of(process)) {
    if (own_id_of(thread) == own_id) return thread;
  }
  throw std::system_error(ESRCH, std::generic_category(), "cannot find the thread");
}

Fd open_thread_file(pid_t process, pid_t thread, std::string_view name) {
  const std::string path = fmt::format("/proc/{}/task/{}/{}", process, thread, name);
  return Fd(must(open(path.c_str(), O_RDONLY | O_CLOEXEC), "cannot open {}", path));
}

std::vector<uint64_t> objects_in(const Fd& maps) {
  std::vector<uint64_t> objects;
  uint64_t first_byte = 0;
  for_each_line(maps, [&](std::string_view line) {
    if (line.find('/') == std::string_view::npos) return;
    if (line.find("p 00000000 ") != std::string_view::npos) {
      std::from_chars(line.begin(), line.end(), first_byte, 16);
    }
    const bool is_code = line.find(" r-xp ") != std::string_view::npos;
    if (is_code && first_byte != 0) objects.push_back(std::exchange(first_byte, 0));
  });
  return objects;
}

std::vector<JobMemory::Span> files_without_holes(const Fd& maps) {
  std::vector<JobMemory::Span> files;
  for_each_line(maps, [&](std::string_view line) {
    if (line.find_first_of("/[") == std::string_view::npos || may_be_shared_memory(line)) return;
    auto& [start, end] = files.emplace_back();
    std::from_chars(std::from_chars(line.begin(), line.end(), start, 16).ptr + 1, line.end(), end,
                    16);
  });
  return files;
}

bool maps_a_device(const Fd& maps) {
  bool found = false;
  for_each_line(maps, [&](std::string_view line) { found |= is_device(line); });
  return found;
}

}  // namespace pagelend::ahead
