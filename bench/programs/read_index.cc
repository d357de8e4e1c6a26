// pagelend-read-index make FILE BYTES: writes a file whose words follow from their places.
// pagelend-read-index map|random|read|stream FILE: says "ready", awaits the end of its input, reads
// each page of the file once in that way, checks it, and says "done".

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <fstream>
#include <numeric>
#include <random>
#include <thread>
#include <vector>

#include "mix.h"

namespace {

constexpr size_t kPageBytes = 8192;
constexpr size_t kPageWords = kPageBytes / sizeof(uint64_t);
constexpr size_t kPagesInRead = 128;
constexpr size_t kRandomThreads = 4;

void require(bool condition, const char* what) {
  if (condition) return;
  (void)std::fprintf(stderr, "pagelend-read-index: %s\n", what);
  _exit(1);
}

void check(const uint64_t* words, size_t page) {
  for (const size_t word : {size_t{0}, kPageWords - 1})
    require(words[word] == mix(page * kPageWords + word), "wrong data");
}

uint64_t* map(size_t pages, int protection, int flags, int file) {
  void* memory = mmap(nullptr, pages * kPageBytes, protection, flags, file, 0);
  require(memory != MAP_FAILED, "cannot map");
  return static_cast<uint64_t*>(memory);
}

void touch(int file, size_t pages, bool at_random) {
  const uint64_t* words = map(pages, PROT_READ, MAP_PRIVATE, file);
  std::vector<size_t> order(pages);
  std::iota(order.begin(), order.end(), 0);
  if (at_random) std::ranges::shuffle(order, std::mt19937(getpid()));
  const size_t count = at_random ? kRandomThreads : 1;
  std::vector<std::jthread> threads(count);
  for (size_t first = 0; first < count; ++first) {
    threads[first] = std::jthread([&, first] {
      for (size_t i = first; i < pages; i += count) check(words + order[i] * kPageWords, order[i]);
    });
  }
}

void read_through(int file, size_t pages, size_t buffer_pages) {
  // A large block of malloc's starts two words into a page.
  uint64_t* words =
      map(buffer_pages + 1, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1) + 2;
  for (size_t first = 0; first < pages; first += kPagesInRead) {
    uint64_t* part = words + first % buffer_pages * kPageWords;
    require(read(file, part, kPagesInRead * kPageBytes) == kPagesInRead * kPageBytes,
            "cannot read");
    for (size_t i = 0; i < kPagesInRead; ++i) check(part + i * kPageWords, first + i);
  }
}

void make(const char* path, size_t bytes) {
  std::ofstream file(path);
  for (uint64_t place = 0; place < bytes / sizeof place; ++place) {
    const uint64_t word = mix(place);
    file.write(reinterpret_cast<const char*>(&word), sizeof word);
  }
  require(file.flush().good(), "cannot write");
}

}  // namespace

int main(int count, char** arguments) {
  require(count >= 3, "name a way and a file");
  const std::string_view way = arguments[1];
  if (way == "make" && count == 4) {
    make(arguments[2], std::strtoull(arguments[3], nullptr, 10));
    return 0;
  }
  dprintf(STDOUT_FILENO, "ready\n");
  (void)std::getchar();
  const int file = open(arguments[2], O_RDONLY);
  require(file >= 0, "cannot open the file");
  const size_t pages = lseek(file, 0, SEEK_END) / kPageBytes;
  lseek(file, 0, SEEK_SET);
  if (way == "map" || way == "random") {
    touch(file, pages, way == "random");
  } else {
    read_through(file, pages, way == "read" ? pages : kPagesInRead);
  }
  dprintf(STDOUT_FILENO, "done\n");
}
