// Programs that tests/system/restart/test_restart_moments.py catches at one moment. Each says
// "ready PID", and most go on after a line of input.

#include <sys/syscall.h>

#include <atomic>
#include <thread>
#include <utility>

#include "agent/base/system.h"
#include "cues.h"

using namespace kit;  // NOLINT(google-build-using-namespace)

namespace {

[[gnu::flatten]] void move_raw(const char* from, const char* to) {
  EXPECT(pagelend::agent::system_call(SYS_mremap, reinterpret_cast<long>(from), kMiB, kMiB,
                                      MREMAP_MAYMOVE | MREMAP_FIXED,
                                      reinterpret_cast<long>(to)) == reinterpret_cast<long>(to));
}

/// Three places of a MiB, 2 MiB apart. The first and the last are filled, and paged out.
char* three_places() {
  char* places = map(6 * kMiB);
  EXPECT(munmap(places + 2 * kMiB, kMiB) == 0);
  fill(places, kMiB, 1);
  fill(places + 4 * kMiB, kMiB, 2);
  churn();
  return places;
}

}  // namespace

SCENARIO(one_move_follows_another) {
  char* places = three_places();
  std::atomic<int> started = 0;
  std::thread first([&] {
    move_raw(places + 4 * kMiB, places + 2 * kMiB);
    move_raw(places + 2 * kMiB, places + 4 * kMiB);
    ++started;
    await_line();
    move_raw(places, places + 2 * kMiB);
  });
  while (started == 0) usleep(1000);
  EXPECT(munmap(places + 2 * kMiB, kMiB) == 0);
  say_ready();
  for (unsigned char unused = 0; mincore(places, kHalf, &unused) == 0;) usleep(1000);
  move_raw(places + 4 * kMiB, places);
  first.join();
  EXPECT(holds(places, kMiB, 2) && holds(places + 2 * kMiB, kMiB, 1));
}

SCENARIO(moves_without_a_pause) {
  // More than the node remembers.
  constexpr size_t kLeastMoves = 5000;
  char* places = three_places();
  std::atomic<size_t> moves = 0;
  std::atomic<bool> is_over = false;
  char* moving = places;
  std::thread mover([&] {
    await_line();
    // Nothing else is mapped there.
    for (auto* to = reinterpret_cast<char*>(1UL << 40U); !is_over; to += 2 * kMiB, ++moves)
      move_raw(std::exchange(moving, to), to);
  });
  usleep(100'000);
  say_ready();
  for (unsigned char unused = 0; mincore(places, kHalf, &unused) == 0;) usleep(1000);
  EXPECT(holds(places + 4 * kMiB, kMiB, 2));
  while (moves < kLeastMoves) usleep(1000);
  is_over = true;
  mover.join();
  EXPECT(holds(moving, kMiB, 1));
}

// Each has a fork latch, and the job's socket of parked files takes fewer messages than that.
SCENARIO(has_many_children_without_an_agent) {
  constexpr int kChildren = 320;
  const char* memory = filled(kHalf, 1);
  churn();
  int ends[2] = {};
  EXPECT(pipe(ends) == 0);
  for (int i = 0; i < kChildren; ++i) {
    const long child = pagelend::agent::system_call(SYS_fork);
    EXPECT(child >= 0);
    if (child != 0) continue;
    char none = 0;
    EXPECT(close(ends[1]) == 0 && read(ends[0], &none, 1) == 0 && holds(memory, kHalf, 1));
    _exit(0);
  }
  say_ready();
  await_line();
  EXPECT(close(ends[1]) == 0);
  for (int i = 0; i < kChildren; ++i) EXPECT(status_of(-1) == 0);
}

int main(int count, char** arguments) { return run_scenario(count, arguments); }
