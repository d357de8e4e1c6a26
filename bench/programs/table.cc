// Does a fixed amount of work on a hash table that cannot be compressed.
//
//   pagelend-table update|count|chase MIB THREADS STEPS SEED
//
// `update` counts a sample of the k-mers of a random sequence, as a sketching program does.
// `count` does the same in a table that starts empty, and so stays mostly zeros.
// `chase` makes reads whose addresses each depend on the last value read.
// The file `answer` gets a checksum, which does not depend on how the threads were scheduled.
// The file `progress` gets a line 50 times a second, with the steps done so far.

#include <atomic>
#include <chrono>
#include <cstdint>
#include <fstream>
#include <functional>
#include <iostream>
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

uint64_t update(Table& table, uint64_t state) {
  uint64_t kmer = 0;
  for (uint64_t steps = 0; steps < kStepsATask;) {
    uint64_t bases = mix(++state);
    for (int i = 0; i < 32; ++i, bases >>= 2) {
      kmer = kmer << 2 | (bases & 3);
      const uint64_t hash = mix(kmer);
      if (hash % kSampledOneIn != 0) continue;
      table.count(hash);
      ++steps;
    }
  }
  return 0;
}

uint64_t chase(Table& table, uint64_t state) {
  for (uint64_t step = 0; step < kStepsATask; ++step) state = mix(state ^ table.read(state));
  return state;
}

}  // namespace

int main(int argc, char** argv) try {
  const std::vector<std::string> words(argv, argv + argc);
  if (argc != 6 || (words[1] != "update" && words[1] != "count" && words[1] != "chase")) {
    throw std::invalid_argument("expected: update|count|chase MIB THREADS STEPS SEED");
  }
  const bool updating = words[1] != "chase";
  const uint64_t mib = std::stoull(words[2]);
  const size_t threads = std::stoul(words[3]);
  const uint64_t tasks = std::stoull(words[4]) / kStepsATask;
  const uint64_t seed = mix(std::stoull(words[5]));
  if (mib == 0 || threads == 0) throw std::invalid_argument("MIB and THREADS must be at least 1");

  std::atomic<uint64_t> steps = 0;
  const std::jthread reporter([&](const std::stop_token& stop) {
    for (std::ofstream progress("progress"); !stop.stop_requested();) {
      progress << steps << '\n' << std::flush;
      std::this_thread::sleep_for(std::chrono::milliseconds(20));
    }
  });
  Table table(mib, threads, words[1] == "count");
  const uint64_t sum = sum_of(tasks, threads, [&](uint64_t task) {
    const uint64_t result = (updating ? update : chase)(table, mix(seed + task));
    steps += kStepsATask;
    return result;
  });
  std::ofstream("answer") << (updating ? table.checksum() : sum) << '\n';
} catch (const std::exception& error) {
  std::cerr << "pagelend-table: " << error.what() << '\n';
  return 2;
}
