#pragma once

#include <thread>

#include "hidden_call.h"
#include "kit.h"

namespace kit {

inline void in_raw_child(const auto& is_right) {
  const long child = hidden_call(SYS_fork, 0, 0);
  if (child == 0) hidden_call(SYS_exit_group, is_right() ? 0 : 1, 0);
  EXPECT(child > 0 && status_of(static_cast<pid_t>(child)) == 0);
}

/// Threads that fault on all lanes for as long as it exists.
class Readers {
 public:
  Readers() {
    for (size_t each = 1; each <= 4; ++each) {
      threads_.emplace_back([this, each](const std::stop_token& stop) {
        for (uint64_t step = 1; !stop.stop_requested(); ++step) {
          const size_t word = word_of(each, step) % (kOverflow / 8);
          EXPECT(reinterpret_cast<const uint64_t*>(memory_)[word] == word_of(1, word));
        }
      });
    }
  }

 private:
  const char* memory_ = filled(kOverflow, 1);
  std::vector<std::jthread> threads_;
};

}  // namespace kit
