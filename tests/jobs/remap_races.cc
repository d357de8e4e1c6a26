// Correct programs that race with staging by mremap: journal/bugs/old-kernels-give-wrong-bytes.md.

#include <sys/uio.h>

#include <array>
#include <thread>

#include "kit.h"

using namespace kit;  // NOLINT(google-build-using-namespace)

namespace {

/// What a pipe takes at its usual size.
constexpr size_t kBytes = 16 * kHalf;

char* place_outside_the_arena() { return reinterpret_cast<char*>(uintptr_t{0x1000} << 32U); }

}  // namespace

// The pipe refers to the pages, so they are staged and then put back.
SCENARIO(library_protects_pages_that_are_put_back) {
  const SystemCall call = from_library();
  churn();
  const int zeros = open("/dev/zero", O_RDONLY);
  for (uint64_t round = 1; round <= 300; ++round) {
    char* memory = filled(kBytes, round);
    const iovec held{memory, kBytes};
    std::array<int, 2> ends{};
    EXPECT(pipe(ends.data()) == 0 && vmsplice(ends[1], &held, 1, 0) == kBytes);
    madvise(memory, kBytes, MADV_PAGEOUT);
    for (int left = 2000; left > 0 && is_job() && is_present(memory);) --left;
    for (uint64_t spin = 0; spin < round % 100; ++spin) std::ignore = resident_bytes();
    EXPECT(call(SYS_mprotect, memory, kBytes, PROT_READ, 0, 0) == 0);
    EXPECT(holds(memory, kBytes, round));
    const bool keeps_its_protection = read(zeros, memory, 1) < 0;
    EXPECT(keeps_its_protection);
    EXPECT(close(ends[0]) == 0 && close(ends[1]) == 0 && munmap(memory, kBytes) == 0);
  }
}

// The child does what a debugger does, and changes nothing.
SCENARIO(outsider_reads_the_target_of_a_move) {
  constexpr size_t kMoved = 256 * kHalf;
  char* from = filled(kMoved, 1);
  char* to = map(kMoved, PROT_NONE);
  const int memory = open("/proc/self/mem", O_RDONLY);
  const std::array places{from, to};
  const pid_t parent = getpid();
  const pid_t reader = start_child([&] {
    for (size_t i = 0; getppid() == parent; ++i) {
      char byte = 0;
      const char* half = places.at(i % 2) + i / 2 * kHalf % kMoved;
      std::ignore = pread(memory, &byte, 1, reinterpret_cast<off_t>(half));
    }
  });
  churn();
  for (int round = 0; round < 100; ++round, std::swap(from, to)) {
    madvise(from, kMoved, MADV_PAGEOUT);
    usleep(5000);
    EXPECT(mremap(from, kMoved, kMoved, MREMAP_MAYMOVE | MREMAP_FIXED, to) == to);
    const bool keeps_its_bytes = holds(to, kMoved, 1);
    EXPECT(keeps_its_bytes);
  }
  EXPECT(kill(reader, SIGKILL) == 0 && status_of(reader) == SIGKILL);
}

// The second thread takes the address as soon as it is free. The first still waits for the node.
SCENARIO(thread_maps_where_a_library_has_unmapped) {
  const SystemCall call = from_library();
  char* const place = place_outside_the_arena();
  constexpr int kIfFree = kAnonymous | MAP_FIXED_NOREPLACE;
  churn();
  for (uint64_t round = 1; round <= 1000; ++round) {
    EXPECT(mmap(place, kBytes, kReadWrite, kIfFree, -1, 0) == place);
    fill(place, kBytes, round);
    std::jthread other([=](const std::stop_token& stop) {
      while (call(SYS_mmap, place, kBytes, kReadWrite, kIfFree, -1) < 0) sched_yield();
      fill(place, kHalf, ~round);
      while (!stop.stop_requested()) {
        const bool keeps_its_bytes = holds(place, kHalf, ~round);
        EXPECT(keeps_its_bytes);
      }
    });
    madvise(place, kBytes, MADV_PAGEOUT);
    for (uint64_t spin = 0; spin < round % 20; ++spin) std::ignore = resident_bytes();
    EXPECT(call(SYS_munmap, place, kBytes, 0, 0, 0) == 0);
    other = {};
    EXPECT(munmap(place, kBytes) == 0);
  }
}

// The buffer has pages of its own, which neither process touches during a read.
SCENARIO(direct_reads_beside_forks) {
  constexpr size_t kRead = 2 * kMiB;
  for (const uint64_t tag : {1, 2}) close(make_file(std::to_string(tag), kRead, tag));
  const std::array files{open("1", O_RDONLY | O_DIRECT), open("2", O_RDONLY | O_DIRECT)};
  char* buffer = map(kRead);
  churn();
  const std::jthread forker([=](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      in_child([] { usleep(5000); });
    }
  });
  const std::jthread evictor([=](const std::stop_token& stop) {
    for (; !stop.stop_requested(); usleep(3000)) madvise(buffer, kRead, MADV_PAGEOUT);
  });
  for (size_t i = 0; i < 100; ++i) {
    EXPECT(pread(files.at(i % 2), buffer, kRead, 0) == kRead);
    const bool keeps_its_bytes = holds(buffer, kRead, 1 + i % 2);
    EXPECT(keeps_its_bytes);
  }
}
