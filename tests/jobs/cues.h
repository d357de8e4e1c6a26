#pragma once

#include "kit.h"

namespace kit {

inline void say_ready() { dprintf(STDOUT_FILENO, "ready %d\n", getpid()); }

inline void await_line() {
  char line = 0;
  EXPECT(read(STDIN_FILENO, &line, 1) == 1);
}

}  // namespace kit
