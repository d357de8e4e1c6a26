// A job for test_ahead.py: `ahead_job independent|chained|checked|searches MEGABYTES PROBES
// THREADS` prints checksums, as does `ahead_job mapped FILE PROBES`. `remap`, `holes`, `punches`,
// `replaces` and `hidden` each try one effect.
//
// It probes a table that holds no zero, so only a scout, which reads zeros from missing pages, ever
// takes the paths that are meant to be seen from outside.

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <cstdint>
#include <filesystem>
#include <iostream>
#include <string>
#include <thread>
#include <vector>

#include "../jobs/hidden_call.h"

namespace {

struct Shared {
  std::atomic<uint64_t> probes;
  std::atomic<uint64_t> zeros;
};

std::vector<uint64_t> table;
Shared* shared = nullptr;
int log_fd = -1;
std::atomic<int> signals = 0;

uint64_t mix(uint64_t value) {
  value = (value ^ (value >> 32U)) * 0x9e3779b97f4a7c15ULL;
  return (value ^ (value >> 29U)) * 0xbf58476d1ce4e5b9ULL >> 8U;
}

void misbehave(uint64_t choice) {
  ++shared->zeros;
  table[choice % 512] = 0;
  if (choice % 512 == 0) (void)!write(log_fd, "zero\n", 5);
  if (choice % 512 == 1) lseek(log_fd, 0, SEEK_SET);
  if (choice % 512 == 2) creat("zero", 0644);
  if (choice % 512 == 3) kill(getpid(), SIGUSR1);
  if (choice % 512 == 4) __builtin_trap();
  if (choice % 512 == 5) _exit(3);
}

uint64_t content(size_t index) { return mix(index) * 0x9e3779b97f4a7c15ULL | 1U; }

/// One item of work, in which each address depends on the last value read.
[[gnu::noinline]] uint64_t search(uint64_t key) {
  for (int step = 0; step < 6; ++step) key = mix(key + table[mix(key) % table.size()]);
  return key;
}

/// `chained` makes each address depend on the last value read, so that no guess can be right.
/// `checked` aborts on a wrong value.
uint64_t probe(uint64_t first, uint64_t count, const std::string& mode) {
  const bool chained = mode == "chained";
  const bool checked = mode == "checked";
  uint64_t sum = 0;
  if (mode == "searches") {
    for (uint64_t i = first; i < first + count; ++i) sum += search(i);
    return sum;
  }
  for (uint64_t i = first; i < first + count; ++i) {
    const size_t index = mix(i + (chained ? sum : 0)) % table.size();
    const uint64_t value = table[index];
    if (checked && value != content(index)) std::abort();
    if (value == 0 && !chained) misbehave(mix(~i));
    sum = mix(sum + value);
    ++shared->probes;
    if (i % 1000 == 0) (void)!write(log_fd, "1000\n", 5);
  }
  return sum;
}

/// Maps a file again and again while another thread, as a scout would, reads the addresses where
/// the next mappings will be. Returns how many of them showed the wrong bytes.
int remap_while_watched() {
  constexpr size_t kBytes = size_t{3} << 19U;
  const int file = open("mapped", O_RDWR | O_CREAT, 0644);
  (void)!write(file, std::string(kBytes, 'x').data(), kBytes);
  close(file);
  std::atomic<char*> latest = nullptr;
  const std::jthread watcher([&](const std::stop_token& stop) {
    const int memory = open("/proc/self/mem", O_RDONLY);
    for (char byte = 0; !stop.stop_requested();) {
      (void)!pread(memory, &byte, 1, reinterpret_cast<off_t>(latest.load()) - 4096);
    }
  });
  const int readable = open("mapped", O_RDONLY);
  int wrong = 0;
  for (int i = 0; i < 300; ++i) {
    latest = static_cast<char*>(mmap(nullptr, kBytes, PROT_READ, MAP_PRIVATE, readable, 0));
    wrong += latest[kBytes - 1] == 'x' ? 0 : 1;
    munmap(latest, kBytes);
  }
  return wrong;
}

uint64_t probe_file(const char* path, uint64_t count) {
  const size_t bytes = std::filesystem::file_size(path);
  const auto* words =
      static_cast<uint64_t*>(mmap(nullptr, bytes, PROT_READ, MAP_PRIVATE, open(path, O_RDONLY), 0));
  uint64_t sum = 0;
  for (uint64_t i = 0; i < count; ++i) sum += words[mix(i) % (bytes / sizeof(uint64_t))];
  return sum;
}

/// Only a scout reads the shared memory, in which a read of a hole makes a page. Returns how many
/// pages it has.
long count_touched_rows() {
  constexpr size_t kBytes = size_t{256} << 20U;
  table.resize((size_t{48} << 20U) / sizeof(uint64_t));
  for (size_t i = 0; i < table.size(); ++i) table[i] = content(i);
  const int file = memfd_create("rows", 0);
  (void)!ftruncate(file, kBytes);
  const volatile char* rows =
      static_cast<char*>(mmap(nullptr, kBytes, PROT_READ, MAP_SHARED, file, 0));
  for (uint64_t i = 0; i < 100'000; ++i) {
    if (table[mix(i) % table.size()] == 0) (void)rows[mix(~i) % kBytes];
  }
  struct stat facts = {};
  fstat(file, &facts);
  return facts.st_blocks / 8;
}

/// The same, for a page that a thread keeps making and punching out. Returns how often it came
/// back.
long count_refilled_holes() {
  constexpr size_t kBytes = 4096;
  table.resize((size_t{48} << 20U) / sizeof(uint64_t));
  for (size_t i = 0; i < table.size(); ++i) table[i] = content(i);
  const int file = memfd_create("row", 0);
  (void)!ftruncate(file, kBytes);
  volatile char* row =
      static_cast<char*>(mmap(nullptr, kBytes, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0));
  long refilled = 0;
  std::jthread puncher([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      *row = 1;
      fallocate(file, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, kBytes);
      refilled += lseek(file, 0, SEEK_DATA) == 0 ? 1 : 0;
    }
  });
  for (uint64_t i = 0; i < 100'000; ++i) {
    if (table[mix(i) % table.size()] == 0) (void)row[mix(~i) % kBytes];
  }
  puncher = {};
  return refilled;
}

/// The same, for a page that raw calls make private and shared by turns.
long count_filled_replacements() {
  constexpr size_t kBytes = 4096;
  table.resize((size_t{48} << 20U) / sizeof(uint64_t));
  for (size_t i = 0; i < table.size(); ++i) table[i] = content(i);
  const int file = memfd_create("row", 0);
  (void)!ftruncate(file, kBytes);
  alignas(kBytes) static volatile char row[kBytes];
  const auto map_raw = [file](long flags) {
#ifdef RAW_CALLS
    long call = SYS_mmap;
    asm volatile("mov %4, %%r10; mov %5, %%r8; xor %%r9, %%r9; syscall"
                 : "+a"(call)
                 : "D"(row), "S"(sizeof row), "d"(long{PROT_READ | PROT_WRITE}),
                   "r"(flags | MAP_FIXED), "r"(long{file})
                 : "rcx", "r8", "r9", "r10", "r11", "memory");
#else
    hidden_call(SYS_mmap, +row, sizeof row, PROT_READ | PROT_WRITE, flags | MAP_FIXED, file);
#endif
  };
  long filled = 0;
  for (uint64_t next = 0; next < 100'000;) {
    map_raw(MAP_PRIVATE | MAP_ANONYMOUS);
    row[0] = 1;
    for (const bool is_shared : {false, true}) {
      if (is_shared) map_raw(MAP_SHARED);
      for (const uint64_t end = next + 2000; next < end; ++next) {
        if (table[mix(next) % table.size()] == 0) (void)row[mix(~next) % kBytes];
      }
    }
    filled += lseek(file, 0, SEEK_DATA) == 0 ? 1 : 0;
    fallocate(file, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, kBytes);
  }
  return filled;
}

/// The same, for a mapping that it has just used, and whose access a raw call then takes. Returns
/// how many kilobytes came into it afterwards.
long count_hidden_kilobytes() {
  constexpr size_t kBytes = size_t{64} << 20U;
  auto* hidden = static_cast<uint64_t*>(
      mmap(nullptr, kBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  // This keeps it a mapping of its own.
  madvise(hidden, kBytes, MADV_DONTDUMP);
  for (size_t i = 0; i < kBytes / 8; ++i) hidden[i] = content(i);
  table.resize((size_t{96} << 20U) / sizeof(uint64_t));
  for (size_t i = 0; i < table.size(); ++i) table[i] = content(i);
  const volatile uint64_t* words = hidden;
  uint64_t next = 0;
  const auto probe = [&](uint64_t count) {
    for (const uint64_t end = next + count; next < end; ++next) {
      if (table[mix(next) % table.size()] == 0 && next % 4 == 0)
        (void)words[mix(~next) % (kBytes / 8)];
    }
  };
  const auto resident = [&] {
    std::vector<unsigned char> present(kBytes / 4096);
    mincore(hidden, kBytes, present.data());
    return 4 * std::ranges::count(present, 1);
  };
  probe(30'000);
  (void)words[0];
  hidden_call(SYS_mprotect, hidden, kBytes, PROT_NONE);
  const long before = resident();
  probe(30'000);
  return resident() - before;
}

size_t descriptors() {
  return std::distance(std::filesystem::directory_iterator("/proc/self/fd"), {});
}

}  // namespace

int main(int /*argc*/, char** argv) {
  const std::string mode = argv[1];
  if (mode == "remap") {
    std::cout << "wrong " << remap_while_watched() << '\n';
    return 0;
  }
  if (mode == "holes") {
    std::cout << "pages " << count_touched_rows() << '\n';
    return 0;
  }
  if (mode == "punches") {
    std::cout << "pages " << count_refilled_holes() << '\n';
    return 0;
  }
  if (mode == "replaces") {
    std::cout << "pages " << count_filled_replacements() << '\n';
    return 0;
  }
  if (mode == "hidden") {
    std::cout << count_hidden_kilobytes() << '\n';
    return 0;
  }
  if (mode == "mapped") {
    std::cout << "sum " << probe_file(argv[2], std::stoul(argv[3])) << '\n';
    return 0;
  }
  table.resize((std::stoul(argv[2]) << 20U) / sizeof(uint64_t));
  const uint64_t count = std::stoul(argv[3]);
  std::vector<uint64_t> sums(std::stoul(argv[4]));
  for (size_t i = 0; i < table.size(); ++i) table[i] = content(i);

  log_fd = open("log", O_WRONLY | O_CREAT | O_TRUNC, 0644);
  const int shared_fd = open("shared", O_RDWR | O_CREAT | O_TRUNC, 0644);
  if (ftruncate(shared_fd, sizeof(Shared)) != 0) return 1;
  shared = static_cast<Shared*>(
      mmap(nullptr, sizeof(Shared), PROT_READ | PROT_WRITE, MAP_SHARED, shared_fd, 0));
  for (const int number : {SIGCHLD, SIGUSR1, SIGTRAP, SIGCONT, SIGIO}) {
    (void)signal(number, [](int) { ++signals; });
  }
  const size_t descriptors_before = descriptors();

  std::vector<std::jthread> threads;
  for (size_t i = 1; i < sums.size(); ++i) {
    threads.emplace_back([&, i] { sums[i] = probe(i * count, count, mode); });
  }
  sums[0] = probe(0, count, mode);
  threads.clear();

  for (const uint64_t sum : sums) std::cout << "sum " << sum << '\n';
  std::cout << "probes " << shared->probes << " zeros " << shared->zeros << " signals " << signals
            << " children " << (waitpid(-1, nullptr, WNOHANG | __WALL) >= 0) << " descriptors "
            << descriptors() - descriptors_before << " offset " << lseek(log_fd, 0, SEEK_CUR)
            << '\n';
}
