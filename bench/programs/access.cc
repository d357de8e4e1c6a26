// Walks a heap of incompressible data in one pattern, checks what it reads and times itself.
//
//   pagelend-access random|skewed|probes|sequential|rewrite MIB THREADS SECONDS
//
// It fills the heap, warms up, prints "measuring", and ends with one line of JSON.

#include <sys/mman.h>

#include <algorithm>
#include <chrono>
#include <cmath>
#include <cstdint>
#include <cstdlib>
#include <ctime>
#include <iostream>
#include <map>
#include <nlohmann/json.hpp>
#include <span>
#include <string>
#include <thread>
#include <vector>

#include "mix.h"

namespace {

using Clock = std::chrono::steady_clock;
using Seconds = std::chrono::duration<double>;

constexpr size_t kPageBytes = 8192;
constexpr size_t kPageWords = kPageBytes / sizeof(uint64_t);
constexpr size_t kLongestWaitUs = 2000;     // Longer waits share the last bucket.
constexpr size_t kScatter = 2'654'435'761;  // A prime, so that ranks map onto all pages.
constexpr Seconds kWarmUp{3};

/// One thread's view of the heap. Each step touches one page.
class Walker {
 public:
  Walker(std::span<uint64_t> heap, uint64_t seed) : heap_(heap), state_(seed) {}

  void fill() {
    for (size_t word = 0; word < heap_.size(); ++word) heap_[word] = content(word, pass_);
  }

  /// Each address depends on the last value read, so no prefetcher can know it.
  void random() {
    const uint64_t value = read(state_ % heap_.size());
    state_ = mix(state_ ^ value);
  }

  /// The same, but a tenth of the pages, scattered over the heap, get over half of the reads.
  void skewed() {
    const size_t pages = heap_.size() / kPageWords;
    const double uniform = static_cast<double>(state_ >> 11) * 0x1p-53;
    const auto rank = static_cast<size_t>(std::pow(uniform, 4) * static_cast<double>(pages));
    const size_t page = rank * kScatter % pages;
    state_ = mix(state_ ^ read(page * kPageWords + state_ % kPageWords));
  }

  /// No address depends on what was read, as with look-ups of a batch of keys in a table.
  void probes() { read(mix(state_++) % heap_.size()); }

  /// Reads both 4 KB halves of the next page.
  void sequential() {
    const size_t word = next_word_ + mix(state_++) % (kPageWords / 2);
    read(word);
    read(word + kPageWords / 2);
    next_word_ = (next_word_ + kPageWords) % heap_.size();
  }

  /// Checks every word of the next page and replaces it with an unrelated one.
  void rewrite() {
    for (const size_t end = next_word_ + kPageWords; next_word_ < end; ++next_word_) {
      read(next_word_);
      heap_[next_word_] = content(next_word_, pass_ + 1);
    }
    if (next_word_ == heap_.size()) {
      next_word_ = 0;
      ++pass_;
    }
  }

 private:
  static uint64_t content(size_t word, uint64_t pass) { return mix(word + (pass << 40)); }

  uint64_t read(size_t word) const {
    const uint64_t value = heap_[word];
    if (value != content(word, pass_)) {
      std::cerr << "wrong data at byte " << word * sizeof value << '\n';
      std::_Exit(1);
    }
    return value;
  }

  std::span<uint64_t> heap_;
  uint64_t state_;
  size_t next_word_ = 0;
  uint64_t pass_ = 0;
};

using Pattern = void (Walker::*)();
using Histogram = std::vector<uint64_t>;  // Steps by the microseconds that they took.

Histogram walk(std::vector<Walker>& walkers, Pattern step, Seconds length) {
  std::vector<Histogram> parts(walkers.size(), Histogram(kLongestWaitUs + 1));
  std::vector<std::jthread> threads;
  threads.reserve(walkers.size());
  const auto end = Clock::now() + length;
  for (size_t i = 0; i < walkers.size(); ++i) {
    threads.emplace_back([&, i] {
      Walker walker = walkers[i];  // Off the other threads' cache lines.
      for (auto before = Clock::now(); before < end;) {
        (walker.*step)();
        const auto after = Clock::now();
        const size_t us = (after - before) / std::chrono::microseconds(1);
        ++parts[i][std::min(us, kLongestWaitUs)];
        before = after;
      }
      walkers[i] = walker;
    });
  }
  threads.clear();
  Histogram total(kLongestWaitUs + 1);
  for (const Histogram& part : parts) {
    std::ranges::transform(total, part, total.begin(), std::plus{});
  }
  return total;
}

void measure(Pattern pattern, size_t bytes, size_t threads, Seconds length) {
  void* start = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (start == MAP_FAILED) throw std::runtime_error("cannot map the heap");
  const std::span heap(static_cast<uint64_t*>(start), bytes / sizeof(uint64_t));
  std::vector<Walker> walkers;
  walkers.reserve(threads);
  for (size_t i = 0; i < threads; ++i) walkers.emplace_back(heap, mix(i));
  walkers.front().fill();
  walk(walkers, pattern, kWarmUp);

  std::cout << "measuring\n" << std::flush;
  const auto began = Clock::now();
  const std::clock_t cpu_began = std::clock();
  const Histogram steps = walk(walkers, pattern, length);
  const nlohmann::json result{
      {"seconds", Seconds(Clock::now() - began).count()},
      {"cpu_s", static_cast<double>(std::clock() - cpu_began) / CLOCKS_PER_SEC},
      {"accesses_by_us", steps}};
  std::cout << result << '\n' << std::flush;
}

}  // namespace

int main(int argc, char** argv) try {
  const std::map<std::string, Pattern> patterns{{"random", &Walker::random},
                                                {"skewed", &Walker::skewed},
                                                {"probes", &Walker::probes},
                                                {"sequential", &Walker::sequential},
                                                {"rewrite", &Walker::rewrite}};
  if (argc != 5 || !patterns.contains(argv[1])) {
    throw std::invalid_argument(
        "expected: random|skewed|probes|sequential|rewrite MIB THREADS SECONDS");
  }
  const Pattern pattern = patterns.at(argv[1]);
  const size_t threads = std::stoul(argv[3]);
  if (threads == 0 ||
      (threads > 1 && (pattern == &Walker::sequential || pattern == &Walker::rewrite))) {
    throw std::invalid_argument(
        "sequential and rewrite take one thread, and the others one or more");
  }
  measure(pattern, std::stoul(argv[2]) << 20, threads, Seconds(std::stod(argv[4])));
} catch (const std::exception& error) {
  std::cerr << "pagelend-access: " << error.what() << '\n';
  return 2;
}
