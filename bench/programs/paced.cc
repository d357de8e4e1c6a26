// Reads a mapped file at random, at a steady rate, and checks what it reads.
//
//   pagelend-paced FILE READS_A_SECOND
//
// Every 8 bytes of the file hold their own offset. Once a second it prints one line: the reads in
// that second, and the waits in microseconds of those that took over 100. It ends with its input.

#include <fcntl.h>
#include <poll.h>
#include <sys/mman.h>
#include <unistd.h>

#include <chrono>
#include <filesystem>
#include <iostream>
#include <random>
#include <span>
#include <thread>

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

int main(int argc, char** argv) try {
  if (argc != 3) throw std::invalid_argument("expected: FILE READS_A_SECOND");
  const size_t bytes = std::filesystem::file_size(argv[1]);
  void* mapped = mmap(nullptr, bytes, PROT_READ, MAP_PRIVATE, open(argv[1], O_RDONLY), 0);
  if (mapped == MAP_FAILED) throw std::runtime_error("cannot map the file");
  const std::span words(static_cast<const volatile uint64_t*>(mapped), bytes / sizeof(uint64_t));
  const auto check = [&](size_t word) {
    if (words[word] != word * sizeof(uint64_t)) throw std::runtime_error("wrong data");
  };
  for (size_t word = 0; word < words.size(); word += 512) check(word);

  std::mt19937_64 random(std::random_device{}());
  const auto gap = std::chrono::nanoseconds(1s) / std::stol(argv[2]);
  pollfd input{.fd = STDIN_FILENO, .events = POLLIN};
  while (poll(&input, 1, 0) == 0) {
    std::string waits;
    size_t reads = 0;
    const auto start = Clock::now();
    for (auto now = start; now < start + 1s; ++reads) {
      // Ten at a time, since a sleep costs more than a read that hits.
      if (reads % 10 == 0) std::this_thread::sleep_until(start + static_cast<long>(reads) * gap);
      const size_t word = random() % words.size();
      const auto before = Clock::now();
      check(word);
      now = Clock::now();
      if (now - before > 100us) waits += ' ' + std::to_string((now - before) / 1us);
    }
    std::cout << reads << waits << '\n' << std::flush;
  }
} catch (const std::exception& error) {
  std::cerr << "pagelend-paced: " << error.what() << '\n';
  return 2;
}
