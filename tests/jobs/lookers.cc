// Programs whose threads look ahead while they wait for lines. They run plainly too.

#include <atomic>
#include <random>
#include <thread>

#include "kit.h"

extern "C" uint64_t probe(const void* cell);
extern "C" uint8_t probe_load[];
asm(R"(
  .text
  .globl probe, probe_load
probe:
probe_load:
  {disp32} mov (%rdi), %rax
  ret
)");

namespace {

using namespace kit;  // NOLINT(google-build-using-namespace)

constexpr size_t kTableWords = 3 * kOverflow / 8;
/// A small tag would give words that compress, and the node might then keep the whole table.
constexpr uint64_t kTag = 0xd1342543de82ef95;

bool is_patched() { return *static_cast<volatile uint8_t*>(probe_load) != 0x48; }

/// Four threads each search the table in two steps, of which the second depends on the first, and
/// then call `between`. The main thread calls `meanwhile` until they have done that many times.
void search(uint64_t times, const std::function<void()>& between,
            const std::function<void()>& meanwhile) {
  const char* table = filled(8 * kTableWords, kTag);
  std::atomic<uint64_t> searches = 0;
  const auto work = [&](const std::stop_token& stop, uint64_t word) {
    // A run must leave the vector registers, in which this lives, as they were.
    double sum = 0;
    uint64_t count = 0;
    for (; !stop.stop_requested(); sum += 0.5, ++count) {
      word = word * 6364136223846793005U + 1442695040888963407U;
      const uint64_t first = (word >> 20U) % kTableWords;
      const uint64_t second = (probe(table + 8 * first) >> 20U) % kTableWords;
      EXPECT(probe(table + 8 * second) ==
             word_of(kTag, (word_of(kTag, first) >> 20U) % kTableWords));
      between();
      if (!is_job() || is_patched()) ++searches;
    }
    EXPECT(2 * sum == static_cast<double>(count));
  };
  const std::jthread threads[] = {std::jthread(work, 1), std::jthread(work, 2),
                                  std::jthread(work, 3), std::jthread(work, 4)};
  while (searches < times) meanwhile();
}

SCENARIO(searches) {
  search(50'000, [] {}, [] { usleep(1000); });
}

// A run gets every lock, and so comes to memory that another thread has just taken away.
void read_under_lock(const std::function<void(char*)>& take_away) {
  constexpr size_t kBytes = 4 * kHalf;
  char* memory = map(kBytes);
  std::atomic<int> lock = 0;
  const auto try_lock = [&] {
    int free = 0;
    return lock.compare_exchange_strong(free, 1);
  };
  const auto read = [&] {
    if (!try_lock()) return;
    EXPECT(*static_cast<volatile char*>(memory) == 0);
    lock = 0;
  };
  search(50'000, read, [&] {
    usleep(20'000);
    while (!try_lock()) std::this_thread::yield();
    take_away(memory);
    usleep(20'000);
    munmap(memory, kBytes);
    memory = map(kBytes);
    lock = 0;
  });
}

SCENARIO(unmaps_what_they_read) {
  read_under_lock([](char* memory) {
    EXPECT(mmap(memory, kHalf, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0) ==
           memory);
  });
}

SCENARIO(protects_what_they_read) {
  int left = 40;
  read_under_lock([&](char* memory) {
    if (is_patched() && left-- > 0) EXPECT(mprotect(memory, kHalf, PROT_NONE) == 0);
  });
}

// Older kernels refuse it, which changes nothing.
SCENARIO(guards_what_they_read) {
  read_under_lock([](char* memory) { madvise(memory, kHalf, kInstallGuard); });
}

}  // namespace

int main(int count, char** arguments) { return kit::run_scenario(count, arguments); }
