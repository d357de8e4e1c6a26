// Programs in which a read that went ahead of a missing line would have an effect. They run plainly
// too.

#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>

#include <array>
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
    // A stub must leave the vector registers, in which this lives, as they were.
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

void rest() { usleep(1000); }

SCENARIO(searches) {
  search(50'000, [] {}, rest);
}

// One word in four of the table says that an offset is none. Those lie all over an untouched
// reserve, which stands for any memory that is not the program's to read.
SCENARIO(checks_its_offsets) {
  constexpr size_t kReserveBytes = 1024 * kMiB;
  const char* table = filled(8 * kTableWords, kTag);
  char* reserve = map(kReserveBytes, kReadWrite, kAnonymous | MAP_NORESERVE);
  std::atomic<uint64_t> searches = 0;
  const auto work = [&](uint64_t word) {
    while (searches < 30'000) {
      word = word * 6364136223846793005U + 1442695040888963407U;
      const uint64_t index = (word >> 20U) % kTableWords;
      const uint64_t is_none = word_of(kTag, index) % 4 == 0 ? 1 : 0;
      const volatile char* cell = reserve + (word >> 34U) * is_none;
      if (probe(table + 8 * index) % 4 != 0) EXPECT(*cell == 0);
      if (!is_job() || is_patched()) ++searches;
    }
  };
  std::ignore = std::array{std::jthread(work, 1), std::jthread(work, 2), std::jthread(work, 3)};
  // The kernel may have mapped a huge page of zeros at the start.
  for (size_t at = 4 * kMiB; at < kReserveBytes; at += kHalf) EXPECT(!is_present(reserve + at));
}

// The threads read a page whose faults another serves, which unmaps memory first.
SCENARIO(serves_its_own_faults) {
  char* lazy = map(kHalf, kReadWrite, MAP_SHARED | MAP_ANONYMOUS);
  const auto faults = static_cast<int>(syscall(SYS_userfaultfd, O_NONBLOCK));
  const uffdio_range page{reinterpret_cast<uintptr_t>(lazy), kHalf};
  uffdio_api api{.api = UFFD_API};
  uffdio_register watch{.range = page, .mode = UFFDIO_REGISTER_MODE_MISSING};
  EXPECT(ioctl(faults, UFFDIO_API, &api) == 0 && ioctl(faults, UFFDIO_REGISTER, &watch) == 0);
  const auto read = [&] { EXPECT(*static_cast<volatile char*>(lazy) == 0); };
  std::atomic<bool> is_over = false;
  const std::jthread server([&] {
    for (; !is_over; rest()) {
      EXPECT(madvise(lazy, kHalf, MADV_REMOVE) == 0);
      rest();
      EXPECT(munmap(map(kHalf), kHalf) == 0);
      uffdio_zeropage zeros{.range = page};
      ioctl(faults, UFFDIO_ZEROPAGE, &zeros);
    }
  });
  search(10'000, read, rest);
  is_over = true;
}

// Only the lock keeps a thread from memory that another has just taken away.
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

}  // namespace

int main(int count, char** arguments) { return kit::run_scenario(count, arguments); }
