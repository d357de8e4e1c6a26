// pagelend-watched MIB THREADS FILE: fills a heap with data that cannot be compressed, and then
// makes dependent reads all over it until it is ended. It exits with 1 if one is wrong.
//
// FILE is a shared array of `Gauge`, one for each thread, for a watcher to read.

#include <fcntl.h>
#include <sys/mman.h>

#include <atomic>
#include <chrono>
#include <cstdint>
#include <iostream>
#include <span>
#include <string>
#include <thread>
#include <vector>

#include "mix.h"

namespace {

using Clock = std::chrono::steady_clock;

constexpr size_t kPageWords = 8192 / sizeof(uint64_t);

struct alignas(64) Gauge {
  std::atomic<uint64_t> filled_pages;
  std::atomic<uint64_t> reads;
  std::atomic<uint64_t> longest_us;  // Of one step, since the watcher cleared it.
};

template <class T>
std::span<T> map(size_t count, int flags, int file) {
  void* start = mmap(nullptr, count * sizeof(T), PROT_READ | PROT_WRITE, flags, file, 0);
  if (start == MAP_FAILED) throw std::runtime_error("mmap failed");
  return {static_cast<T*>(start), count};
}

template <class Step>
void timed(Gauge& gauge, Step step) {
  const auto began = Clock::now();
  step();
  const uint64_t us = (Clock::now() - began) / std::chrono::microseconds(1);
  if (us > gauge.longest_us) gauge.longest_us = us;
}

template <class Work>
void in_threads(size_t count, Work work) {
  std::vector<std::jthread> threads;
  threads.reserve(count);
  for (size_t thread = 0; thread < count; ++thread) threads.emplace_back(work, thread);
}

}  // namespace

int main(int argc, char** argv) try {
  if (argc != 4) throw std::invalid_argument("expected: MIB THREADS FILE");
  const size_t threads = std::stoul(argv[2]);
  const auto gauges = map<Gauge>(threads, MAP_SHARED, open(argv[3], O_RDWR | O_CLOEXEC));
  const auto heap = map<uint64_t>((std::stoul(argv[1]) << 20U) / sizeof(uint64_t),
                                  MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1);
  const size_t pages = heap.size() / kPageWords;
  in_threads(threads, [&](size_t thread) {
    for (size_t page = pages * thread / threads; page < pages * (thread + 1) / threads; ++page) {
      timed(gauges[thread], [&] {
        for (size_t at = page * kPageWords; at < (page + 1) * kPageWords; ++at) heap[at] = mix(at);
      });
      ++gauges[thread].filled_pages;
    }
  });
  in_threads(threads, [&](size_t thread) {
    for (uint64_t state = mix(thread);; ++gauges[thread].reads) {
      timed(gauges[thread], [&] {
        const size_t at = state % heap.size();
        const uint64_t value = heap[at];
        if (value != mix(at)) {
          std::cerr << "wrong data at byte " << at * sizeof value << '\n';
          std::_Exit(1);
        }
        state = mix(state ^ value);
      });
    }
  });
} catch (const std::exception& error) {
  std::cerr << "pagelend-watched: " << error.what() << '\n';
  return 2;
}
