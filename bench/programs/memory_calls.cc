// Each pattern leans on one thing that the kernel does for a program's memory, and prints a sum.
//   pagelend-memory-calls first-touches|huge-pages|small-mappings|realloc [MIB]

#include <sys/mman.h>

#include <cstdio>
#include <cstdlib>
#include <numeric>
#include <string_view>
#include <thread>
#include <vector>

#include "mix.h"

namespace {

constexpr size_t kPageWords = 512;

uint64_t* map(size_t words) {
  void* memory =
      mmap(nullptr, words * 8, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) std::abort();
  return static_cast<uint64_t*>(memory);
}

/// Four threads write once to each page of the first GiB, in no order.
uint64_t first_touches(size_t words) {
  constexpr size_t kPages = size_t{1} << 18U;
  constexpr size_t kThreads = 4;
  uint64_t* memory = map(std::max(words, kPages * kPageWords));
  {
    std::vector<std::jthread> threads;
    threads.reserve(kThreads);
    for (size_t first = 0; first < kThreads; ++first) {
      threads.emplace_back([=] {
        for (size_t i = first; i < kPages; i += kThreads)
          memory[i * 162013 % kPages * kPageWords] = i;
      });
    }
  }
  uint64_t sum = 0;
  for (size_t page = 0; page < kPages; ++page) sum += memory[page * kPageWords] * page;
  return sum;
}

uint64_t huge_pages(size_t words) {
  uint64_t* memory = map(words);
  madvise(memory, words * 8, MADV_HUGEPAGE);
  std::iota(memory, memory + words, 0);
  uint64_t sum = 0;
  for (uint64_t i = 0; i < 5'000'000; ++i) sum = mix(sum + i + memory[sum % words]);
  return sum;
}

uint64_t small_mappings() {
  uint64_t sum = 0;
  for (uint64_t i = 0; i < 100'000; ++i) {
    uint64_t* memory = map(16 * kPageWords);
    memory[i % 16 * kPageWords] = i;
    sum += memory[0];
    munmap(memory, 16 * kPageWords * 8);
  }
  return sum;
}

uint64_t grow_by_realloc() {
  constexpr size_t kSteps = 50'000;
  uint64_t* memory = nullptr;
  for (size_t step = 0; step < kSteps; ++step) {
    void* grown = std::realloc(memory, (step + 1) * kPageWords * 8);
    if (grown == nullptr) std::abort();
    memory = static_cast<uint64_t*>(grown);
    memory[step * kPageWords] = step;
  }
  uint64_t sum = 0;
  for (size_t step = 0; step < kSteps; ++step) sum += memory[step * kPageWords];
  std::free(memory);
  return sum;
}

}  // namespace

int main(int count, char** arguments) {
  const std::string_view pattern = count > 1 ? arguments[1] : "";
  const size_t words = (count > 2 ? std::strtoull(arguments[2], nullptr, 10) : 1024) << 17U;
  if (pattern == "first-touches") return std::printf("%lu\n", first_touches(words)) < 0 ? 1 : 0;
  if (pattern == "huge-pages") return std::printf("%lu\n", huge_pages(words)) < 0 ? 1 : 0;
  if (pattern == "small-mappings") return std::printf("%lu\n", small_mappings()) < 0 ? 1 : 0;
  if (pattern == "realloc") return std::printf("%lu\n", grow_by_realloc()) < 0 ? 1 : 0;
  return 2;
}
