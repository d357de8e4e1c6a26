// Programs whose few hot instructions update a table that overflows their node. Each does something
// while those write in lines, and checks that no write is lost or made twice. They run plainly too.

#include <pthread.h>

#include <array>
#include <atomic>
#include <barrier>
#include <chrono>
#include <csignal>
#include <numeric>
#include <random>
#include <thread>
#include <utility>

#include "abi/line_window.h"
#include "kit.h"

// Each function starts with its one access.
extern "C" {
uint64_t load(const void* word);
uint64_t fetch_add(void* word, uint64_t more);
void add_to_byte(void* byte, uint8_t more);
void store_at(void* word, uint64_t value);
}
asm(R"(
  .text
  .balign 4096
  .globl load, fetch_add, add_to_byte, store_at
load:
  {disp32} mov 0(%rdi), %rax
  ret
fetch_add:
  lock xadd %rsi, (%rdi)
  mov %rsi, %rax
  ret
add_to_byte:
  lock {disp32} add %sil, 0(%rdi)
  ret
store_at:
  {disp32} mov %rsi, 0(%rdi)
  ret
  .balign 4096
)");

namespace {

using namespace kit;  // NOLINT(google-build-using-namespace)
using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr size_t kTableBytes = 3 * kOverflow;
constexpr size_t kWords = kTableBytes / 8;
constexpr size_t kPage = 2 * kHalf;
constexpr uint64_t kTag = 0xd1342543de82ef95;
constexpr size_t kThreads = 12;

// A jump has an idle prefix in the place of `lock`.
bool is_patched(auto* function) {
  const uint8_t first = *reinterpret_cast<volatile uint8_t*>(function);
  return first == 0xe9 || first == 0x2e;
}

void wait_until(const std::function<bool()>& condition) {
  for (const auto end = Clock::now() + 60s; !condition(); std::this_thread::sleep_for(1ms)) {
    EXPECT(Clock::now() < end);
  }
}

/// Threads that each make `step` at random words of a table, until they are stopped. Every three
/// take the same words, and so race for them.
class Writers {
 public:
  using Step = void (*)(uint64_t* word, size_t thread);

  explicit Writers(Step step = [](uint64_t* word, size_t /*thread*/) { fetch_add(word, 1); }) {
    for (size_t thread = 0; thread < kThreads; ++thread) {
      threads_.emplace_back([=, this](const std::stop_token& stop) {
        for (std::mt19937_64 random(thread / 3); !stop.stop_requested(); ++steps_[thread]) {
          step(&table[random() % kWords], thread);
          // The leader of a group waits for the others.
          while (steps_[thread] > steps_[thread / 3 * 3 + (thread + 1) % 3] + 2 &&
                 !stop.stop_requested()) {
            std::this_thread::sleep_for(50us);
          }
        }
      });
    }
  }

  Writers& patched(auto* function) {
    if (is_job()) wait_until([&] { return is_patched(function); });
    return *this;
  }
  Writers& run_for(uint64_t steps) {
    wait_until([this, goal = steps_[0] + steps / kThreads] { return steps_[0] >= goal; });
    return *this;
  }
  /// Counts every thread's steps. On a busy machine the first can be far ahead of the others.
  Writers& run_in_all(uint64_t steps) {
    const auto made = [this] { return std::accumulate(steps_.begin(), steps_.end(), uint64_t{0}); };
    wait_until([&, goal = made() + steps] { return made() >= goal; });
    return *this;
  }
  Writers& stop() {
    threads_.clear();
    return *this;
  }

  /// Takes every step back, and expects the first content. In a child, each thread may have been
  /// forked after a step that it had not counted.
  void check(Step undo = [](uint64_t* word, size_t /*thread*/) { --*word; }) {
    std::vector<std::pair<size_t, size_t>> made;
    std::map<size_t, uint64_t> uncounted;
    for (size_t thread = 0; thread < kThreads; ++thread) {
      std::mt19937_64 random(thread / 3);
      for (uint64_t i = 0; i < steps_[thread]; ++i) made.emplace_back(random() % kWords, thread);
      if (!threads_.empty()) ++uncounted[random() % kWords];
    }
    std::ranges::sort(made);
    for (size_t word = 0, next = 0; word < kWords; ++word) {
      uint64_t value = table[word];
      for (; next < made.size() && made[next].first == word; ++next)
        undo(&value, made[next].second);
      const uint64_t surplus = value - word_of(kTag, word);
      EXPECT(surplus == 0 || surplus <= uncounted[word]);
    }
  }

  uint64_t* table = reinterpret_cast<uint64_t*>(filled(kTableBytes, kTag));

 private:
  std::array<std::atomic<uint64_t>, kThreads> steps_{};
  std::vector<std::jthread> threads_;
};

/// Adds one to a word while its page stays absent, and gives its offset. The memory has kTag.
size_t write_in_line(char* memory, size_t bytes) {
  size_t offset = 0;
  wait_until([&] {
    offset = (offset + 5 * kPage + 264) % bytes;
    EXPECT(fetch_add(memory + offset, 1) == word_of(kTag, offset / 8));
    if (!is_job() || !is_present(memory + offset / kHalf * kHalf)) return true;
    fetch_add(memory + offset, ~uint64_t{0});
    madvise(memory, bytes, MADV_PAGEOUT);
    return false;
  });
  return offset;
}

constexpr size_t kVictimBytes = 64 * kPage;

/// `then` gets memory in which one word, at the offset, has just been raised in a line.
void after_writes_in_lines(const std::function<void(char*, size_t offset)>& then) {
  std::array<char*, 8> victims{};
  for (char*& victim : victims) victim = filled(kVictimBytes, kTag);
  Writers writers;
  writers.patched(fetch_add);
  for (char* victim : victims) then(victim, write_in_line(victim, kVictimBytes));
  writers.stop().check();
}

void expect_raised(char* memory, size_t offset) {
  EXPECT(--*reinterpret_cast<uint64_t*>(memory + offset) == word_of(kTag, offset / 8));
  EXPECT(holds(memory, kVictimBytes, kTag));
}

SCENARIO(counts) { Writers().patched(fetch_add).run_in_all(150'000).stop().check(); }

SCENARIO(counts_until_told) {
  Writers writers;
  writers.patched(fetch_add).run_for(1000);
  dprintf(STDOUT_FILENO, "ready %d\n", getpid());
  std::ignore = getchar();
  writers.run_for(1000).stop().check();
}

/// It says how many lines its first cache with edits has, and goes on until it is told.
SCENARIO(tells_its_caches_size) {
  using namespace pagelend::lines;  // NOLINT(google-build-using-namespace)
  char* table = filled(kOverflow, kTag);
  const std::jthread counter([table](const std::stop_token& stop) {
    for (size_t i = 0; !stop.stop_requested(); ++i)
      fetch_add(table + (word_of(kTag, i) * i >> 32U) % (kOverflow / 8) * 8, 1);
  });
  const auto* window = reinterpret_cast<const Window*>(Layout::kBase + Layout::kWindow);
  size_t lines = 0;
  wait_until([&] {
    if (msync(const_cast<Window*>(window), kHalf, MS_ASYNC) != 0) return false;
    lines = window->cache.lines;
    return lines != 0 && window->cache.takes_edits != 0;
  });
  dprintf(STDOUT_FILENO, "ready %zu\n", lines);
  std::ignore = getchar();
}

SCENARIO(counts_in_neighbouring_bytes) {
  Writers([](uint64_t* word, size_t thread) {
    add_to_byte(reinterpret_cast<char*>(word) + thread % 8, 1);
  })
      .patched(add_to_byte)
      .run_for(60'000)
      .stop()
      .check([](uint64_t* word, size_t thread) { --reinterpret_cast<uint8_t*>(word)[thread % 8]; });
}

// Some lines get more words than they have edits for.
SCENARIO(counts_in_many_words_of_a_line) {
  static constexpr auto kCountIn = [](uint64_t* word, size_t thread, uint64_t more) {
    const auto first = reinterpret_cast<uintptr_t>(word);
    for (uintptr_t i = 0; i <= thread % 2; ++i) {
      fetch_add(reinterpret_cast<void*>(first ^ (2 * (thread % 3) + i) * 8), more);
    }
  };
  Writers([](uint64_t* word, size_t thread) {
    kCountIn(word, thread, 5);
    kCountIn(word, thread, -5);
    fetch_add(word, 1);
  })
      .patched(fetch_add)
      .run_for(30'000)
      .stop()
      .check();
}

// Neither instruction is atomic, so a lock keeps the others off the word.
SCENARIO(reads_back_what_it_stores) {
  Writers([](uint64_t* word, size_t thread) {
    static std::array<std::atomic_flag, 4096> locks;
    std::atomic_flag& lock = locks[reinterpret_cast<uintptr_t>(word) / 8 % locks.size()];
    while (lock.test_and_set()) std::this_thread::sleep_for(50us);
    const uint64_t seen = load(word);
    store_at(word, thread);
    EXPECT(load(word) == thread);
    store_at(word, seen + 1);
    lock.clear();
  })
      .patched(load)
      .patched(store_at)
      .run_for(40'000)
      .stop()
      .check();
}

SCENARIO(reads_by_other_instructions) { after_writes_in_lines(expect_raised); }

SCENARIO(has_the_kernel_read) {
  int ends[2];
  EXPECT(pipe(ends) == 0);
  after_writes_in_lines([&](char* victim, size_t offset) {
    uint64_t word = 0;
    EXPECT(write(ends[1], victim + offset, 8) == 8 && read(ends[0], &word, 8) == 8);
    EXPECT(word == word_of(kTag, offset / 8) + 1);
  });
}

SCENARIO(writes_across_words) {
  after_writes_in_lines([](char* victim, size_t offset) {
    char* across = victim + (offset + 8 < kVictimBytes ? offset + 4 : offset - 4);
    fetch_add(across, 0);
    expect_raised(victim, offset);
  });
}

SCENARIO(discards) {
  after_writes_in_lines([](char* victim, size_t offset) {
    EXPECT(madvise(victim, kVictimBytes, MADV_DONTNEED) == 0);
    EXPECT(fetch_add(victim + offset, 0) == 0 && holds(victim, kVictimBytes, 0));
  });
}

SCENARIO(moves) {
  after_writes_in_lines([](char* victim, size_t offset) {
    char* place = map(kVictimBytes + kHalf) + kHalf;
    constexpr int kFlags = MREMAP_MAYMOVE | MREMAP_FIXED;
    EXPECT(mremap(victim, kVictimBytes, kVictimBytes, kFlags, place) == place);
    expect_raised(place, offset);
  });
}

SCENARIO(unmaps_the_other_half_of_a_page) {
  after_writes_in_lines([](char* victim, size_t offset) {
    const size_t half = offset / kHalf * kHalf;
    munmap(victim, half);
    munmap(victim + half + kHalf, kVictimBytes - half - kHalf);
    EXPECT(load(victim + offset) == word_of(kTag, offset / 8) + 1);
  });
}

// It dies by SIGSEGV.
SCENARIO(writes_what_it_has_protected) {
  after_writes_in_lines([](char* victim, size_t offset) {
    EXPECT(mprotect(victim, kVictimBytes, PROT_READ) == 0);
    fetch_add(victim + offset, 1);
    _exit(0);
  });
}

SCENARIO(forks_beside_writers) {
  Writers writers;
  for (int round = 0; round < 3; ++round) {
    writers.patched(fetch_add).run_for(10'000);
    in_child([&] { writers.check(); });
  }
  writers.stop().check();
}

SCENARIO(forks_and_diverges) {
  after_writes_in_lines([](char* victim, size_t offset) {
    const pid_t child = start_child([=] { expect_raised(victim, offset); });
    EXPECT(fetch_add(victim + offset, 1) == word_of(kTag, offset / 8) + 1);
    EXPECT(status_of(child) == 0);
  });
}

SCENARIO(has_a_library_that_may_fork) {
  EXPECT(dlopen("./job_plain_calls_library", RTLD_NOW) != nullptr);
  Writers writers;
  for (int round = 0; round < 30; ++round) {
    writers.run_for(1000);
    EXPECT(!is_patched(fetch_add));
  }
}

// Each of two threads changes its own word by a locked instruction, and then reads the other's.
// They cannot both find the old value. Half of the rounds begin with both lines in the cache.
SCENARIO(buffers_no_store) {
  constexpr size_t kRounds = 4000;
  Writers writers(
      [](uint64_t* word, size_t thread) { thread % 2 == 0 ? load(word) : fetch_add(word, 0); });
  writers.patched(load).patched(fetch_add);
  std::barrier turn(2);
  std::array<std::array<bool, kRounds>, 2> found_old{};
  std::atomic<size_t> arrivals = 0;
  const auto play = [&](size_t side) {
    for (size_t round = 0; round < kRounds; ++round) {
      const auto index = [round](size_t whose) { return (2 * round + whose) * 650'011 % kWords; };
      if (round % 2 == 0) load(writers.table + index(side));
      turn.arrive_and_wait();
      ++arrivals;
      for (int spins = 0; spins < 100'000 && arrivals < 2 * round + 2;) ++spins;
      fetch_add(writers.table + index(side), 1);
      found_old[side][round] =
          load(writers.table + index(1 - side)) == word_of(kTag, index(1 - side));
    }
  };
  std::ignore = std::array{std::jthread(play, 0), std::jthread(play, 1)};
  for (size_t round = 0; round < kRounds; ++round)
    EXPECT(!found_old[0][round] || !found_old[1][round]);
}

// The handler changes the word that the interrupted store is changing.
SCENARIO(takes_signals) {
  static thread_local uint64_t* current = nullptr;
  static thread_local uint64_t added = 0;
  static std::array<std::atomic<pthread_t>, kThreads> threads;
  Writers writers([](uint64_t* word, size_t thread) {
    threads[thread] = pthread_self();
    current = word;
    fetch_add(word, 1);
    current = nullptr;
    fetch_add(word, -std::exchange(added, 0));
  });
  writers.patched(fetch_add).run_for(1000);
  signal(SIGUSR1, [](int /*signal*/) {
    if (current == nullptr) return;
    fetch_add(current, 1);
    ++added;
  });
  for (size_t sent = 0; sent < 5000; ++sent, usleep(100)) {
    if (const pthread_t thread = threads[sent % kThreads]) pthread_kill(thread, SIGUSR1);
  }
  writers.stop().check();
}

SCENARIO(stops_counting) {
  Writers writers;
  writers.patched(fetch_add).run_for(20'000).stop();
  wait_until([] { return !is_patched(fetch_add); });
  writers.check();
}

SCENARIO(has_its_lines_ended_beside_writers) {
  Writers writers;
  writers.patched(fetch_add).run_for(20'000);
  map(kHalf, kReadWrite | PROT_EXEC);
  EXPECT(!is_patched(fetch_add));
  writers.run_for(5000).stop().check();
}

}  // namespace

int main(int count, char** arguments) { return kit::run_scenario(count, arguments); }
