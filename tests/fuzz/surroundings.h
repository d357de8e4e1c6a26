// What targets need to run parts of the daemon on their own thread.
#pragma once

#include <netinet/in.h>
#include <spdlog/spdlog.h>

#include <filesystem>
#include <fstream>

#include "core/base/check.h"
#include "os/event_loop.h"

namespace pagelend::fuzz {

inline constexpr Address kAnyLoopbackPort{INADDR_LOOPBACK, 0};

/// A new folder, which is removed with its content.
class Folder {
 public:
  explicit Folder(const std::filesystem::path& parent = "/tmp") {
    std::string name = parent / "pagelend-fuzz-XXXXXX";
    PL_CHECK(mkdtemp(name.data()) != nullptr);
    path_ = name;
    spdlog::set_level(spdlog::level::off);
  }
  Folder(const Folder&) = delete;
  Folder& operator=(const Folder&) = delete;
  ~Folder() { std::filesystem::remove_all(path_); }

  const std::filesystem::path& path() const { return path_; }

 private:
  std::filesystem::path path_;
};

/// Never truncates to nothing, which would make ext4 write the file out.
inline void write_file(const std::filesystem::path& path, Bytes content) {
  std::filesystem::remove(path);
  std::ofstream(path, std::ios::binary)
      .write(reinterpret_cast<const char*>(content.data()), std::ssize(content));
  std::filesystem::permissions(path, std::filesystem::perms::owner_read);
}

/// Handles what is ready, without waiting.
inline void turn(EventLoop& loop) {
  loop.post([&loop] { loop.stop(); });
  loop.run();
}

/// The default is long enough that only a hang reaches it.
inline bool turn_until(EventLoop& loop, const std::function<bool()>& done, Duration limit = 30s) {
  const Time start = loop.refresh_time();
  while (!done()) {
    turn(loop);
    if (loop.timers().now() > start + limit) return false;
    if (loop.timers().now() > start + 1ms) usleep(50);
  }
  return true;
}

}  // namespace pagelend::fuzz
