// Does a fixed amount of work on a hash table that cannot be compressed.
//
//   pagelend-table update|count|chase|look-up|look-up-forked MIB THREADS STEPS SEED
//
// `update` counts a sample of the k-mers of a random sequence, as a sketching program does.
// `count` does the same in a table that starts empty, and so stays mostly zeros.
// `chase` makes reads whose addresses each depend on the last value read.
// `look-up` looks k-mers up, half of them in one tenth of the table. `look-up-forked` does that in
// processes, which are forked once the table is filled.
// The file `answer` gets a checksum, which does not depend on how the threads were scheduled.
// The file `progress` gets a line 50 times a second, with the steps done so far.

#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <chrono>
#include <cstdint>
#include <fstream>
#include <functional>
#include <iostream>
#include <map>
#include <memory>
#include <stdexcept>
#include <string>
#include <thread>
#include <vector>

#include "mix.h"

namespace {

constexpr uint64_t kStepsATask = 256;
constexpr uint64_t kCellsATask = 1 << 17;
constexpr uint64_t kSampledOneIn = 1024;  // The usual rate of a FracMinHash sketch.

/// Runs tasks 0 to `tasks` - 1 on the threads, and returns the sum of their results.
uint64_t sum_of(uint64_t tasks, size_t threads, const std::function<uint64_t(uint64_t)>& run) {
  std::atomic<uint64_t> sum = 0;
  std::vector<std::jthread> pool;
  pool.reserve(threads);
  for (size_t thread = 0; thread < threads; ++thread) {
    pool.emplace_back([&, thread] {
      for (uint64_t task = thread; task < tasks; task += threads) sum += run(task);
    });
  }
  pool.clear();
  return sum;
}

/// Gives a counter that forked children share.
std::atomic<uint64_t>& shared_counter() {
  void* page =
      mmap(nullptr, sizeof(uint64_t), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (page == MAP_FAILED) throw std::bad_alloc();
  return *new (page) std::atomic<uint64_t>;
}

uint64_t forked_sum_of(uint64_t tasks, size_t children,
                       const std::function<uint64_t(uint64_t)>& run) {
  std::atomic<uint64_t>& sum = shared_counter();
  for (size_t child = 0; child < children; ++child) {
    const pid_t pid = fork();
    if (pid < 0) throw std::runtime_error("fork failed");
    if (pid > 0) continue;
    for (uint64_t task = child; task < tasks; task += children) sum += run(task);
    _exit(0);
  }
  for (int status = 0; wait(&status) > 0;) {
    if (status != 0) throw std::runtime_error("a child failed");
  }
  return sum;
}

/// Open addressing with linear probing. A cell holds a key above a count, and is free if that is 0.
class Table {
 public:
  /// Unless it is `empty`, three quarters of the cells start in use, as if by earlier samples.
  Table(uint64_t mib, size_t threads, bool empty)
      : size_((mib << 20) / sizeof(uint64_t)),
        threads_(threads),
        cells_(std::make_unique_for_overwrite<uint64_t[]>(size_)) {
    for_all_cells(
        [&](uint64_t at) { return cells_[at] = empty ? 0 : mix(at) & (~kCountMask | 3); });
  }

  void count(uint64_t hash) {
    const uint64_t key = hash & ~kCountMask;
    for (uint64_t at = mix(key) % size_, probes = 0; probes < size_; at = (at + 1) % size_) {
      const std::atomic_ref cell(cells_[at]);
      uint64_t seen = cell.load();
      if ((seen & kCountMask) == 0 && cell.compare_exchange_strong(seen, key | 1)) return;
      if ((seen & ~kCountMask) == key) {
        ++cell;
        return;
      }
      ++probes;
    }
    throw std::length_error("the table is full");
  }

  uint64_t read(uint64_t hash) const { return cells_[hash % size_]; }
  uint64_t read_in_last_tenth(uint64_t hash) const { return read(size_ - 1 - hash % (size_ / 10)); }

  /// Linear probing fills the same cells whatever the order of the keys, so the sum is the same.
  uint64_t checksum() {
    return for_all_cells([&](uint64_t at) { return mix(cells_[at]); });
  }

 private:
  static constexpr uint64_t kCountMask = 0xff;

  template <typename Visit>
  uint64_t for_all_cells(Visit visit) {
    return sum_of(size_ / kCellsATask, threads_, [&](uint64_t task) {
      uint64_t sum = 0;
      for (uint64_t i = 0; i < kCellsATask; ++i) sum += visit(task * kCellsATask + i);
      return sum;
    });
  }

  uint64_t size_;
  size_t threads_;
  std::unique_ptr<uint64_t[]> cells_;
};

/// Visits the hashes of one task's sample of k-mers.
template <uint64_t kOneIn, typename Visit>
void for_sample(uint64_t state, Visit visit) {
  uint64_t kmer = 0;
  for (uint64_t steps = 0; steps < kStepsATask;) {
    uint64_t bases = mix(++state);
    for (int i = 0; i < 32; ++i, bases >>= 2) {
      kmer = kmer << 2 | (bases & 3);
      const uint64_t hash = mix(kmer);
      if (hash % kOneIn != 0) continue;
      visit(hash);
      ++steps;
    }
  }
}

uint64_t update(Table& table, uint64_t state) {
  for_sample<kSampledOneIn>(state, [&](uint64_t hash) { table.count(hash); });
  return 0;
}

uint64_t look_up(Table& table, uint64_t state) {
  uint64_t sum = 0;
  for_sample<kSampledOneIn / 4>(state, [&](uint64_t hash) {
    sum += hash >> 63 != 0 ? table.read(mix(hash)) : table.read_in_last_tenth(mix(hash));
  });
  return sum;
}

uint64_t chase(Table& table, uint64_t state) {
  for (uint64_t step = 0; step < kStepsATask; ++step) state = mix(state ^ table.read(state));
  return state;
}

}  // namespace

int main(int argc, char** argv) try {
  const std::vector<std::string> words(argv, argv + argc);
  const std::map<std::string, decltype(&update)> verbs{{"update", update},
                                                       {"count", update},
                                                       {"chase", chase},
                                                       {"look-up", look_up},
                                                       {"look-up-forked", look_up}};
  if (argc != 6 || !verbs.contains(words[1])) {
    throw std::invalid_argument(
        "expected: update|count|chase|look-up|look-up-forked MIB THREADS STEPS SEED");
  }
  const auto do_task = verbs.at(words[1]);
  const bool forks = words[1] == "look-up-forked";
  const uint64_t mib = std::stoull(words[2]);
  const size_t threads = std::stoul(words[3]);
  const uint64_t tasks = std::stoull(words[4]) / kStepsATask;
  const uint64_t seed = mix(std::stoull(words[5]));
  if (mib == 0 || threads == 0) throw std::invalid_argument("MIB and THREADS must be at least 1");

  std::atomic<uint64_t> own_steps = 0;
  std::atomic<uint64_t>& steps = forks ? shared_counter() : own_steps;
  const std::jthread reporter([&](const std::stop_token& stop) {
    for (std::ofstream progress("progress"); !stop.stop_requested();) {
      progress << steps << '\n' << std::flush;
      std::this_thread::sleep_for(std::chrono::milliseconds(20));
    }
  });
  Table table(mib, threads, words[1] == "count");
  const uint64_t sum = (forks ? forked_sum_of : sum_of)(tasks, threads, [&](uint64_t task) {
    const uint64_t result = do_task(table, mix(seed + task));
    steps += kStepsATask;
    return result;
  });
  std::ofstream("answer") << (do_task == update ? table.checksum() : sum) << '\n';
} catch (const std::exception& error) {
  std::cerr << "pagelend-table: " << error.what() << '\n';
  return 2;
}
