// Each that dumps core first prints the address of a table of kOverflow bytes.

#include <sys/resource.h>
#include <sys/syscall.h>

#include <fstream>
#include <thread>

#include "kit.h"

namespace {

using namespace kit;  // NOLINT(google-build-using-namespace)

/// Word i of the table is then i + (pass << 32).
void write_pass(char* table, uint64_t pass) {
  for (size_t i = 0; i < kOverflow / 8; ++i)
    reinterpret_cast<volatile uint64_t*>(table)[i] = i + (pass << 32U);
}

char* shown(char* table) {
  std::printf("%p\n", static_cast<void*>(table));
  EXPECT(std::fflush(stdout) == 0);
  return table;
}

// It is in the same place each time, and comes first in the file.
char* make_table() {
  char* table = reinterpret_cast<char*>(uintptr_t{1} << 44U);
  EXPECT(mmap(table, kOverflow, kReadWrite, kAnonymous, -1, 0) == table);
  write_pass(table, 1);
  // The node has then had time for its first look, even on a crowded machine.
  usleep(300'000);
  write_pass(table, 2);
  return table;
}

SCENARIO(dump_core) {
  shown(make_table());
  std::abort();
}

SCENARIO(dump_core_in_a_forked_child) {
  char* table = shown(make_table());
  const pid_t child = start_child(std::abort);
  write_pass(table, 3);
  EXPECT(WCOREDUMP(status_of(child)));
}

SCENARIO(dump_core_during_an_eviction) {
  char* table = shown(make_table());
  char* last = table + kOverflow - kMiB / 2;
  madvise(last, kMiB / 2, MADV_PAGEOUT);
  while (is_present(last)) {
  }
  __builtin_trap();
}

SCENARIO(dump_core_while_pages_arrive) {
  char* table = shown(make_table());
  madvise(table, kMiB / 2, MADV_PAGEOUT);
  usleep(300'000);
  std::thread(write_pass, table, 2).detach();
  usleep(500);
  std::abort();
}

SCENARIO(dump_core_with_a_mapped_file) {
  const int writer = open("table", O_WRONLY | O_CREAT, 0644);
  EXPECT(write(writer, make_table(), kOverflow) == kOverflow && close(writer) == 0);
  const char* file = map(kOverflow, PROT_READ, MAP_PRIVATE, open("table", O_RDONLY));
  EXPECT(file[kOverflow / 2 + 4] == 2);
  shown(const_cast<char*>(file));
  std::abort();
}

SCENARIO(dump_core_without_the_table) {
  EXPECT(madvise(shown(make_table()), kOverflow, MADV_DONTDUMP) == 0);
  std::abort();
}

// The node sees the dump in /proc, and finds the agent silent.
SCENARIO(dump_core_slowly) {
  shown(make_table());
  map(16384 * kMiB, kReadWrite, kAnonymous | MAP_NORESERVE)[0] = 1;
  std::abort();
}

// The file is cut short, so the dump is over at once.
SCENARIO(allow_a_core_and_dump_it) {
  shown(make_table());
  const rlimit limit{kMiB, kMiB};
  EXPECT(setrlimit(RLIMIT_CORE, &limit) == 0);
  std::abort();
}

SCENARIO(start_a_program_that_dumps_core) {
  make_table();
  dprintf(STDOUT_FILENO, "ready %d\n", getpid());
  std::getchar();
  execl("./crash", "crash", nullptr);
}

SCENARIO(start_it_by_a_raw_call) {
  const SystemCall call = from_library();
  make_table();
  dprintf(STDOUT_FILENO, "ready %d\n", getpid());
  std::getchar();
  char path[] = "./crash";
  call(SYS_execve, path, 0, 0, 0, 0);
}

SCENARIO(wait_to_dump_core) {
  char* table = make_table();
  dprintf(STDOUT_FILENO, "ready %d\n", getpid());
  shown(table);
  pause();
}

SCENARIO(make_a_table) { make_table(); }

SCENARIO(read_all_shared_memory) {
  make_table();
  std::ifstream maps("/proc/self/maps");
  size_t pages = 0;
  for (std::string line; std::getline(maps, line);) {
    if (line.find(" rw-s ") == std::string::npos) continue;
    const uintptr_t end = std::stoull(line.substr(line.find('-') + 1), nullptr, 16);
    for (uintptr_t at = std::stoull(line, nullptr, 16); at < end; at += kHalf, ++pages)
      std::ignore = char{*reinterpret_cast<volatile char*>(at)};
  }
  EXPECT(pages > 0);
  sleep(2);
}

}  // namespace
