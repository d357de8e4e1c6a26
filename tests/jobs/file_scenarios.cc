// Things that programs do with mapped files.

#include <pthread.h>
#include <sys/file.h>
#include <ucontext.h>

#include <csignal>
#include <thread>

#include "kit.h"

using namespace kit;  // NOLINT(google-build-using-namespace)

namespace {

uint64_t word_at(const char* memory, size_t offset) {
  return *reinterpret_cast<const volatile uint64_t*>(memory + offset);
}

void overwrite(const char* name, size_t offset, uint64_t word) {
  const int writer = open(name, O_WRONLY);
  EXPECT(pwrite(writer, &word, 8, static_cast<off_t>(offset)) == 8 && close(writer) == 0);
}

void expect_bus_error(const char* address) {
  const int status = status_of(start_child([&] { word_at(address, 0); }));
  EXPECT(WIFSIGNALED(status) && WTERMSIG(status) == SIGBUS);
}

struct LongRead {
  static constexpr size_t kBytes = 4 * kMiB;
  static inline int file = -1;
  static inline char* buffer = nullptr;

  static void run() { EXPECT(pread(file, buffer, kBytes, 0) == static_cast<ssize_t>(kBytes)); }
  /// It takes the file "index" if there is one. The process is then paged, and has been linked.
  static void prepare() {
    file = access("index", R_OK) == 0 ? open("index", O_RDONLY) : make_file("index", kBytes, 4);
    filled(kOverflow, 1);
    buffer = map(kBytes);
    run();
    buffer = map(kBytes);
  }
};

}  // namespace

SCENARIO(file_twice_at_odd_places) {
  constexpr size_t kBytes = kOverflow + 1000;
  const int file = make_file("index", kBytes, 4);
  const char* whole = map(kBytes + 3 * kHalf, PROT_READ, MAP_SHARED, file);
  const char* part =
      map(kBytes - 3 * kHalf, PROT_READ, MAP_PRIVATE | MAP_POPULATE, file, 3 * kHalf);
  EXPECT(close(file) == 0 && unlink("index") == 0);
  EXPECT(holds(whole, kBytes, 4) && holds(whole + kBytes, kHalf - 1000, 0));
  EXPECT(std::memcmp(whole + 3 * kHalf, part, kBytes - 3 * kHalf) == 0);
  // The kernel counts a page of an image once for each of the two mappings.
  EXPECT(!is_job() || resident_bytes() < 40 * kMiB);
  expect_bus_error(whole + kOverflow + kHalf);
}

SCENARIO(files_by_the_thousand) {
  constexpr size_t kBytes = 8 * kHalf;
  std::vector<const char*> files;
  for (uint64_t tag = 1; tag <= 1200; ++tag) {
    const int file = make_file("small" + std::to_string(tag), kBytes, tag);
    files.push_back(map(kBytes, PROT_READ, MAP_PRIVATE, file));
    close(file);
  }
  for (size_t i = 0; i < 2 * files.size(); ++i) {
    EXPECT(holds(files[i % files.size()], kBytes, i % files.size() + 1));
  }
  EXPECT(!is_job() || resident_bytes() < 24 * kMiB);
}

SCENARIO(another_process_writes) {
  const char* mapped = map(kOverflow, PROT_READ, MAP_SHARED, make_file("shared", kOverflow, 4));
  EXPECT(holds(mapped, kOverflow, 4));
  const pid_t watcher = start_child([&] {
    while (word_at(mapped, kOverflow - 8) != 22)
      EXPECT(word_at(mapped, kMiB) == word_of(4, kMiB / 8));
    EXPECT(word_at(mapped, 0) == 11);
  });
  in_child([] {
    overwrite("shared", 0, 11);
    overwrite("shared", kOverflow - 8, 22);
  });
  EXPECT(word_at(mapped, 0) == 11 && word_at(mapped, kOverflow - 8) == 22);
  EXPECT(status_of(watcher) == 0);
}

SCENARIO(a_closed_file_has_no_lock_and_no_writer) {
  close(make_file("locked", 4 * kMiB, 4));
  for (int round = 0; round < 300; ++round) {
    const int writer = open("locked", O_RDWR);
    EXPECT(flock(writer, LOCK_EX | LOCK_NB) == 0);
    EXPECT(munmap(map(4 * kMiB, PROT_READ, MAP_PRIVATE, writer), 4 * kMiB) == 0);
    EXPECT(close(writer) == 0);
    const int reader = open("locked", O_RDONLY);
    EXPECT(flock(reader, LOCK_EX | LOCK_NB) == 0 && fcntl(reader, F_SETLEASE, F_RDLCK) == 0);
    EXPECT(close(reader) == 0);
  }
  churn();
}

SCENARIO(long_read_is_cancelled) {
  LongRead::prepare();
  const auto cancel_and_read = [](void* /*none*/) -> void* {
    pthread_cancel(pthread_self());
    LongRead::run();
    return nullptr;
  };
  pthread_t thread{};
  void* result = nullptr;
  EXPECT(pthread_create(&thread, nullptr, cancel_and_read, nullptr) == 0);
  EXPECT(pthread_join(thread, &result) == 0 && result == PTHREAD_CANCELED);
}

SCENARIO(long_read_cancels_the_only_thread) {
  LongRead::prepare();
  const auto pass = [](void* /*none*/) { _exit(write(STDOUT_FILENO, "passed\n", 7) == 7 ? 0 : 1); };
  pthread_cleanup_push(pass, nullptr);
  pthread_cancel(pthread_self());
  LongRead::run();
  _exit(1);
  pthread_cleanup_pop(0);
}

SCENARIO(long_read_on_a_small_stack) {
  constexpr size_t kGuard = 16 * kHalf;
  LongRead::prepare();
  char* stack = map(kGuard + kHalf, PROT_NONE) + kGuard;
  ucontext_t caller{};
  ucontext_t fiber{};
  EXPECT(mprotect(stack, kHalf, kReadWrite) == 0 && getcontext(&fiber) == 0);
  fiber.uc_stack = {.ss_sp = stack, .ss_size = kHalf};
  fiber.uc_link = &caller;
  makecontext(&fiber, LongRead::run, 0);
  EXPECT(swapcontext(&caller, &fiber) == 0);
}

SCENARIO(writer_came_first) {
  const int reader = make_file("open", 4 * kMiB, 4);
  char* written = map(4 * kMiB, kReadWrite, MAP_SHARED, open("open", O_RDWR));
  const char* mapped = map(4 * kMiB, PROT_READ, MAP_SHARED, reader);
  EXPECT(holds(mapped, 4 * kMiB, 4));
  fill(written, 4 * kMiB, 5);
  EXPECT(holds(mapped, 4 * kMiB, 5));

  const int memory = memfd_create("shared", 0);
  EXPECT(ftruncate(memory, 4 * kMiB) == 0);
  const int reopened = open(("/proc/self/fd/" + std::to_string(memory)).c_str(), O_RDONLY);
  mapped = map(4 * kMiB, PROT_READ, MAP_SHARED, reopened);
  EXPECT(holds(mapped, 4 * kMiB, 0) && write(memory, written, 4 * kMiB) == 4 * kMiB);
  EXPECT(holds(mapped, 4 * kMiB, 5));
}

SCENARIO(locks_outlast_a_mapping) {
  for (const size_t past_the_end : {size_t{0}, 2 * kHalf}) {
    const int file = make_file("locked" + std::to_string(past_the_end), kOverflow, 4);
    struct flock lock{.l_type = F_RDLCK};
    EXPECT(fcntl(file, F_SETLK, &lock) == 0);
    EXPECT(holds(map(kOverflow + past_the_end, PROT_READ, MAP_SHARED, file), kOverflow, 4));
    EXPECT(!is_job() || past_the_end > 0 || resident_bytes() < 24 * kMiB);
    lock.l_type = F_WRLCK;
    EXPECT(fcntl(file, F_OFD_GETLK, &lock) == 0 && lock.l_type == F_RDLCK);
  }
}

SCENARIO(a_mapping_keeps_its_flock) {
  close(make_file("locked", kOverflow, 4));
  const auto is_locked = [] {
    const int other = open("locked", O_RDONLY);
    const bool refused = flock(other, LOCK_EX | LOCK_NB) != 0;
    close(other);
    return refused;
  };
  const auto map_locked = [](bool locks_first) {
    const int file = open("locked", O_RDONLY);
    EXPECT(!locks_first || flock(file, LOCK_SH) == 0);
    char* mapped = map(kOverflow, PROT_READ, MAP_SHARED, file);
    EXPECT(flock(file, LOCK_SH) == 0 && close(file) == 0);
    return mapped;
  };
  char* mapped = map_locked(true);
  EXPECT(holds(mapped, kOverflow, 4) && (!is_job() || resident_bytes() < 24 * kMiB) && is_locked());
  EXPECT(munmap(mapped + kMiB, kMiB) == 0 && munmap(mapped, kMiB) == 0 && is_locked());
  EXPECT(munmap(mapped + 2 * kMiB, kOverflow - 2 * kMiB) == 0 && !is_locked());

  mapped = map_locked(false);
  EXPECT(munmap(mapped + 2 * kMiB, kOverflow - 2 * kMiB) == 0);
  void* moved = mremap(mapped, 2 * kMiB, 4 * kMiB, MREMAP_MAYMOVE);
  EXPECT(moved != MAP_FAILED && is_locked());
  const pid_t child = start_child(pause);
  EXPECT(mmap(moved, 4 * kMiB, PROT_NONE, kAnonymous | MAP_FIXED, -1, 0) == moved);
  EXPECT(is_locked() && kill(child, SIGKILL) == 0 && status_of(child) != 0 && !is_locked());
}

SCENARIO(file_is_truncated) {
  const char* mapped = map(4 * kMiB, PROT_READ, MAP_PRIVATE, make_file("cut", 4 * kMiB, 4));
  EXPECT(holds(mapped, 4 * kMiB, 4) && truncate("cut", kMiB) == 0 && holds(mapped, kMiB, 4));
  expect_bus_error(mapped + 2 * kMiB);
}

SCENARIO(file_mapping_changes) {
  const int file = make_file("changing", 8 * kMiB, 4);
  char* shared = map(4 * kMiB, PROT_READ, MAP_SHARED, file);
  EXPECT(mprotect(shared, kMiB, kReadWrite) != 0 && errno == EACCES);

  char* copy = map(4 * kMiB, PROT_READ, MAP_PRIVATE, file);
  EXPECT(holds(copy, 4 * kMiB, 4) && mprotect(copy, kMiB, kReadWrite) == 0);
  fill(copy, kMiB, 5);
  churn();
  EXPECT(holds(copy, kMiB, 5) && madvise(copy, kMiB, MADV_DONTNEED) == 0 &&
         holds(copy, 4 * kMiB, 4));

  void* grown =
      mremap(map(2 * kMiB, PROT_READ, MAP_SHARED, file), 2 * kMiB, 8 * kMiB, MREMAP_MAYMOVE);
  EXPECT(grown != MAP_FAILED && holds(grown, 8 * kMiB, 4) && munmap(grown, 8 * kMiB) == 0);
  grown = mremap(map(9 * kMiB, PROT_READ, MAP_SHARED, file), 9 * kMiB, 12 * kMiB, MREMAP_MAYMOVE);
  EXPECT(grown != MAP_FAILED && holds(grown, 8 * kMiB, 4));
}

SCENARIO(file_refuses_advice_for_anonymous_memory) {
  const int file = make_file("index", kOverflow, 4);
  for (const auto [advice, kind] :
       {std::pair(MADV_FREE, MAP_PRIVATE), {MADV_WIPEONFORK, MAP_SHARED}}) {
    char* mapped = map(kOverflow, PROT_READ, kind, file);
    EXPECT(holds(mapped, kOverflow, 4) && (!is_job() || resident_bytes() < 24 * kMiB));
    EXPECT(madvise(mapped, kMiB, advice) == -1 && errno == EINVAL);
    in_child([=] { EXPECT(holds(mapped, 2 * kMiB, 4)); });
    EXPECT(munmap(mapped, kOverflow) == 0);
  }
}

SCENARIO(write_to_a_read_only_page_that_is_on_its_way) {
  const int file = make_file("index", kOverflow, 4);
  for (size_t at = 0; at < kOverflow; at += 2 * kMiB) {
    char* mapped = map(2 * kMiB, PROT_READ, MAP_PRIVATE, file, static_cast<off_t>(at));
    EXPECT(madvise(mapped, 2 * kMiB, MADV_WILLNEED) == 0);
    EXPECT(read(file, mapped + 2 * kMiB - kHalf, 8) == -1 && errno == EFAULT);
  }
}
