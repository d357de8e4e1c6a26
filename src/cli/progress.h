#pragma once

#include <fmt/core.h>
#include <unistd.h>

#include "os/units.h"

namespace pagelend {

/// One line on a terminal's stderr, redrawn ten times a second.
class Progress {
 public:
  Progress(const char* doing, uint64_t total) : doing_(doing), total_(total) {}

  void advance(uint64_t bytes) {
    done_ += bytes;
    if (Time::clock::now() >= drawn_ + 100ms) draw();
  }
  void draw() {
    if (!on_terminal_) return;
    drawn_ = Time::clock::now();
    const auto rate =
        static_cast<uint64_t>(static_cast<double>(done_) * (1.0s / (drawn_ - started_ + 1ns)));
    const std::string bar(std::min(kBarWidth, kBarWidth * (done_ + 1) / (total_ + 1)), '#');
    fmt::print(stderr, "\r\033[K[{:{}}] {}: {} of {}, {}/s", bar, kBarWidth, doing_,
               format_size(done_), format_size(total_), format_size(rate));
  }
  void clear() const {
    if (on_terminal_) fmt::print(stderr, "\r\033[K");
  }

 private:
  static constexpr uint64_t kBarWidth = 24;

  const char* doing_;
  uint64_t total_;
  uint64_t done_ = 0;
  bool on_terminal_ = isatty(STDERR_FILENO) != 0;
  Time started_ = std::chrono::steady_clock::now();
  Time drawn_ = started_;
};

}  // namespace pagelend
