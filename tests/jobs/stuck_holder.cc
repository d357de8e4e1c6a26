// Preloaded into a daemon. If the file that STUCK_HOLDER names exists, the next holder removes it,
// and then finds the allocator locked for ever.

#include <malloc.h>
#include <unistd.h>

#include <cstdlib>

extern "C" struct mallinfo2 mallinfo2() {
  const char* flag = std::getenv("STUCK_HOLDER");
  if (flag != nullptr && unlink(flag) == 0) pause();
  return {};
}
