// Scenarios about how much memory a job has, and who holds it.

#include <atomic>
#include <thread>

#include "kit.h"

namespace {

using namespace kit;  // NOLINT(google-build-using-namespace)

// A fork waits for stdio's locks after room has been made, and the threads go on meanwhile.
SCENARIO(forks_while_threads_grow) {
  constexpr size_t kBytes = 8 * kMiB;
  std::atomic<bool> done = false;
  std::vector<std::jthread> threads;
  for (uint64_t tag = 1; tag <= 4; ++tag) {
    threads.emplace_back([&done, tag] {
      while (!done) {
        char* memory = filled(kBytes, tag);
        EXPECT(holds(memory, kBytes, tag) && munmap(memory, kBytes) == 0);
      }
    });
  }
  threads.emplace_back([&done] {
    while (!done) {
      flockfile(stdin);
      usleep(20000);
      funlockfile(stdin);
      usleep(1000);
    }
  });
  threads.emplace_back([&done] {
    for (; !done; usleep(100)) EXPECT(std::fflush(nullptr) == 0);
  });
  for (int round = 0; round < 40; ++round) in_child([] {});
  done = true;
}

}  // namespace

int main(int count, char** arguments) { return run_scenario(count, arguments); }
