// Like restarts.cc, but without a raw call, so that a file without a seal is paged too.

#include <thread>

#include "cues.h"

using namespace kit;  // NOLINT(google-build-using-namespace)

constexpr size_t kIndexBytes = 48 * kMiB;

/// Once the file "now" exists, a store that changes nothing sends the start back to the kernel.
char* map_until_told() {
  char* file = map(kIndexBytes, kReadWrite, MAP_PRIVATE, open("index", O_RDONLY));
  std::thread([file] {
    while (access("now", F_OK) != 0) usleep(1000);
    asm volatile("lock orb $0, %0" : "+m"(*file));
  }).detach();
  return file;
}

SCENARIO(file_goes_back_beside_memory_calls) {
  char* file = map_until_told();
  EXPECT(file[0] == 'x');
  char* hole = map(3 * kHalf) + kHalf;
  for (int i = 0; i < 2; ++i) {
    std::thread([hole] {
      for (;;) munmap(hole, kHalf);
    }).detach();
  }
  say_ready();
  await_line();
  EXPECT(mmap(file, kMiB, kReadWrite, kAnonymous | MAP_FIXED, -1, 0) == file);
  fill(file, kMiB, 2);
  await_line();
  EXPECT(holds(file, kMiB, 2) && file[kMiB] == 'x');
}

SCENARIO(file_goes_back_beside_a_fork) {
  const char* file = map_until_told();
  EXPECT(file[0] == 'x');
  say_ready();
  await_line();
  in_child([file] { EXPECT(file[kIndexBytes - 1] == 'x'); });
  await_line();
  EXPECT(file[kMiB] == 'x');
}

int main(int count, char** arguments) { return run_scenario(count, arguments); }
