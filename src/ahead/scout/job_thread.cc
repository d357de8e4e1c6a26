#include "ahead/scout/job_thread.h"

#include <fcntl.h>

#include <array>
#include <filesystem>
#include <fstream>

namespace pagelend::ahead {
namespace {

bool is_device(std::string_view line) {
  const std::string_view path = line.substr(std::min(line.find('/'), line.size()));
  if (path.starts_with("/dev/zero") || path.starts_with("/dev/shm/")) return false;
  return path.starts_with("/dev/") || path.starts_with("/sys/") ||
         line.find("[vfio") != std::string_view::npos;
}

}  // namespace

pid_t find_thread(pid_t process, pid_t own_id) {
  const std::string innermost = fmt::format("\t{}", own_id);
  for (const auto& task :
       std::filesystem::directory_iterator(fmt::format("/proc/{}/task", process))) {
    std::ifstream status(task.path() / "status");
    for (std::string line; std::getline(status, line);) {
      if (line.starts_with("NSpid:") && line.ends_with(innermost)) {
        return std::stoi(task.path().filename());
      }
    }
  }
  throw std::system_error(ESRCH, std::generic_category(), "cannot find the thread");
}

Fd open_thread_file(pid_t process, pid_t thread, std::string_view name) {
  const std::string path = fmt::format("/proc/{}/task/{}/{}", process, thread, name);
  return Fd(must(open(path.c_str(), O_RDONLY | O_CLOEXEC), "cannot open {}", path));
}

bool maps_a_device(const Fd& maps) {
  std::array<char, 4096> piece{};
  std::string text;
  for (off_t offset = 0;;) {
    const ssize_t got = pread(maps.get(), piece.data(), piece.size(), offset);
    if (got <= 0) return false;
    offset += got;
    text.append(piece.data(), got);
    for (size_t end = 0; (end = text.find('\n')) != std::string::npos; text.erase(0, end + 1)) {
      if (is_device(std::string_view(text).substr(0, end))) return true;
    }
  }
}

}  // namespace pagelend::ahead
