// A program that makes its memory system calls itself, as Go's do.

#include <sys/syscall.h>

#include <atomic>
#include <deque>
#include <random>
#include <thread>

#include "agent/base/system.h"
#include "kit.h"

using namespace kit;  // NOLINT(google-build-using-namespace)
using pagelend::agent::sys;

namespace {

// On an old kernel such a program is not paged.
bool is_paged() {
  char* page = filled(kHalf, 1);
  madvise(page, kHalf, MADV_FREE);
  return holds(page, kHalf, 0);
}

}  // namespace

// The test makes the file, since only a sealed one is paged for this program.
SCENARIO(overflow_with_a_sealed_file) {
  const char* mapped = map(kOverflow, PROT_READ, MAP_SHARED, open("index", O_RDONLY));
  const auto is_right = [=] { return std::count(mapped, mapped + kOverflow, 'x') == kOverflow; };
  EXPECT(is_right());
  in_child([&] { EXPECT(is_right()); });
  EXPECT(is_right() && (!is_paged() || resident_bytes() < 24 * kMiB));
}

SCENARIO(wait_while_a_file_goes_back) {
  char* file = map(48 * kMiB, PROT_READ, MAP_PRIVATE, open("index", O_RDONLY));
  const std::jthread changer([file] {
    while (access("now", F_OK) != 0) usleep(1000);
    EXPECT(mprotect(file, 2 * kMiB, kReadWrite) == 0);
  });
  dprintf(STDOUT_FILENO, "ready %d\n", getpid());
  for (char line = 0; read(STDIN_FILENO, &line, 1) == 1;) continue;
  EXPECT(file[kMiB] == 'x');
}

SCENARIO(raw_madvise) {
  std::deque<std::jthread> threads;
  for (uint64_t seed = 1; seed <= 2; ++seed) {
    threads.emplace_back([seed] {
      std::vector<uint64_t> tags(kOverflow / 2 / kHalf);
      char* memory = map(tags.size() * kHalf);
      std::mt19937_64 random(seed);
      for (int step = 0; step < 4000; ++step) {
        const size_t count = 1 + random() % 12;
        const size_t first = random() % (tags.size() - count);
        const uint64_t choice = random() % 4;
        if (choice == 0)
          EXPECT(sys(SYS_madvise, memory + first * kHalf, count * kHalf, MADV_DONTNEED) == 0);
        for (size_t i = first; i < first + count; ++i) {
          if (choice == 0) tags[i] = 0;
          EXPECT(holds(memory + i * kHalf, kHalf, tags[i]));
          if (choice > 1) fill(memory + i * kHalf, kHalf, tags[i] = random());
        }
      }
    });
  }
}

SCENARIO(raw_mmap) {
  char* memory =
      reinterpret_cast<char*>(sys(SYS_mmap, 0, 2 * kOverflow, kReadWrite, kAnonymous, -1, 0));
  fill(memory, 2 * kOverflow, 1);
  while (is_paged() && resident_bytes() > 24 * kMiB) usleep(10'000);
  EXPECT(holds(memory, 2 * kOverflow, 1));
  EXPECT(sys(SYS_madvise, memory, kOverflow, MADV_DONTNEED) == 0 && holds(memory, kOverflow, 0));
}

SCENARIO(raw_mremap) {
  keep_raw_growth();
  char* memory = grow_raw_if_allowed(from_library(), filled(kOverflow, 1), kOverflow, 2 * kOverflow,
                                     MREMAP_MAYMOVE);
  EXPECT(holds(memory + kOverflow, kOverflow, 0));
  fill(memory + kOverflow, kOverflow, 2);
  EXPECT(holds(memory, kOverflow, 1) && holds(memory + kOverflow, kOverflow, 2));
  EXPECT(!is_paged() || resident_bytes() < 24 * kMiB);
}

SCENARIO(raw_mmap_races_eviction) {
  replace_during_eviction([](char* memory, size_t bytes) {
    sys(SYS_mmap, memory, bytes, kReadWrite, kAnonymous | MAP_FIXED, -1, 0);
  });
}

SCENARIO(raw_mprotect_races_eviction) {
  protect_during_eviction([](char* memory, size_t bytes, int protection) {
    return sys(SYS_mprotect, memory, bytes, protection);
  });
}

SCENARIO(raw_program_hides_a_read_only_table) {
  constexpr size_t kBytes = 2 * kMiB;
  madvise(map(kHalf), kHalf, MADV_PAGEOUT);
  const char* others = filled(kOverflow, 1);
  char* table = filled(kBytes, 2);
  EXPECT(mprotect(table, kBytes, PROT_READ) == 0 && mprotect(table, kBytes, PROT_NONE) == 0);
  // On a crowded machine the hook may have stopped waiting, so one page that has left is enough.
  size_t present = 0;
  for (size_t at = 0; at < kBytes; at += kHalf) present += is_present(table + at) ? kHalf : 0;
  EXPECT(!is_job() || present < kBytes);
  EXPECT(mprotect(table, kBytes, PROT_READ) == 0 && holds(table, kBytes, 2));
  EXPECT(holds(others, kOverflow, 1));
}

SCENARIO(raw_program_outgrows_its_node_with_a_read_only_table) {
  char* table = map(kOverflow);
  madvise(table, kHalf, MADV_PAGEOUT);
  fill(table, kOverflow, 3);
  EXPECT(sys(SYS_mprotect, table, kOverflow, PROT_READ) == 0);
  EXPECT(holds(table, kOverflow, 3) && holds(table, kOverflow, 3));
}

SCENARIO(raw_fork) {
  char* memory = filled(kOverflow, 1);
  const long child = sys(SYS_fork);
  if (child == 0) _exit(holds(memory, kMiB, 1) ? 0 : 1);
  EXPECT(status_of(static_cast<pid_t>(child)) == 0 && holds(memory, kOverflow, 1));
}

int main(int count, char** arguments) { return run_scenario(count, arguments); }

namespace {

void beside_raw_discards(int discarders, void (*work)(const char* evicted)) {
  char* memory = filled(kOverflow, 1);
  std::deque<std::jthread> threads;
  for (int made = 0; made < discarders; ++made) {
    threads.emplace_back([=, page = map(2 * kHalf)](const std::stop_token& stop) {
      const timespec pause{.tv_nsec = 1'000'000};
      static std::atomic<int> started;
      for (++started; started < discarders;) sys(SYS_nanosleep, &pause, nullptr);
      while (!stop.stop_requested()) sys(SYS_madvise, page, 2 * kHalf, MADV_DONTNEED);
    });
  }
  alarm(100);
  usleep(50'000);
  work(memory);
  for (std::jthread& thread : threads) thread.request_stop();
  threads.clear();
  EXPECT(holds(memory, kOverflow, 1));
}

// The node hears no call while an event is on its way.
void call_hooks(const char* /*evicted*/) {
  for (int round = 0; round < 50; ++round) EXPECT(munmap(map(kHalf), kHalf) == 0);
}

}  // namespace

SCENARIO(hooks_get_on_beside_endless_raw_discards) { beside_raw_discards(1, call_hooks); }
// The kernel installs no page as long as any of them is inside its call.
SCENARIO(raw_discards_leave_no_pause) { beside_raw_discards(12, call_hooks); }
SCENARIO(faults_get_on_beside_endless_raw_discards) {
  beside_raw_discards(12, [](const char* evicted) { EXPECT(holds(evicted, 16 * kHalf, 1)); });
}
