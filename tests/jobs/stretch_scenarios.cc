// Correct programs that meet the staging of clean pages with the holes between them.

#include <sys/uio.h>

#include <array>

#include "abi/control.h"
#include "readers.h"

using namespace kit;  // NOLINT(google-build-using-namespace)

namespace {

constexpr size_t kPage = 2 * kHalf;
/// A pipe of the usual size holds those that are present.
constexpr size_t kPages = 16;
constexpr size_t kBytes = kPages * kPage;
constexpr uint64_t kRounds = 150;

bool is_empty(char* memory) {
  std::array<unsigned char, kBytes / kHalf> present{};
  return mincore(memory, kBytes, present.data()) == 0 && std::ranges::count(present, 1) == 0;
}

void page_out_and_wait(char* memory) {
  madvise(memory, kBytes, MADV_PAGEOUT);
  for (int left = 40; left > 0 && !is_empty(memory); --left) usleep(100);
}

/// Leaves its even pages present and clean, and the odd ones evicted. They are read in an order
/// that nothing predicts.
char* comb(uint64_t tag) {
  char* memory = map(2 * kBytes);
  memory += -reinterpret_cast<uintptr_t>(memory) % kBytes;
  fill(memory, kBytes, tag);
  page_out_and_wait(memory);
  for (const size_t page : {6, 0, 12, 2, 14, 8, 4, 10}) {
    const size_t word = (page * kPage + kHalf) / 8;
    EXPECT(reinterpret_cast<const uint64_t*>(memory)[word] == word_of(tag, word));
  }
  return memory;
}

/// Calls `meet` at many different moments of a comb's eviction.
void during_evictions(const auto& meet) {
  const Readers readers;
  for (uint64_t tag = 1; tag <= kRounds; ++tag) {
    char* memory = comb(tag);
    madvise(memory, kBytes, MADV_PAGEOUT);
    for (uint64_t spin = 0; spin < tag % 30; ++spin) std::ignore = resident_bytes();
    meet(memory, tag);
    EXPECT(munmap(memory, kBytes) == 0);
  }
}

void pipe_sees_later_writes(uint64_t tag, int protection) {
  char* memory = comb(tag);
  std::array<int, 2> ends{};
  EXPECT(pipe(ends.data()) == 0 && mprotect(memory, kBytes, protection) == 0);
  for (size_t page = 0; page < kPages; page += 2) {
    const iovec held{memory + page * kPage, kPage};
    EXPECT(vmsplice(ends[1], &held, 1, 0) == kPage);
  }
  page_out_and_wait(memory);
  const int zeros = open("/dev/zero", O_RDONLY);
  EXPECT(holds(memory, kBytes, tag) && (read(zeros, memory, 1) == 1) == (protection == kReadWrite));
  EXPECT(mprotect(memory, kBytes, kReadWrite) == 0);
  fill(memory, kBytes, ~tag);
  for (size_t page = 0; page < kPages; page += 2) {
    std::array<char, kPage> piped{};
    EXPECT(read(ends[0], piped.data(), kPage) == kPage);
    EXPECT(std::memcmp(piped.data(), memory + page * kPage, kPage) == 0);
  }
  EXPECT(close(zeros) == 0 && close(ends[0]) == 0 && close(ends[1]) == 0);
  EXPECT(munmap(memory, kBytes) == 0);
}

}  // namespace

SCENARIO(overflow_and_write_into_stretches) {
  during_evictions([](char* memory, uint64_t tag) {
    const auto word_at = [=](size_t page) {
      return reinterpret_cast<uint64_t*>(memory + page * kPage);
    };
    for (const size_t page : {7, 1, 13, 4, 11, 3}) *word_at(page) += 1;
    usleep(300);
    for (const size_t page : {7, 1, 13, 4, 11, 3}) *word_at(page) -= 1;
    EXPECT(holds(memory, kBytes, tag));
  });
}

SCENARIO(overflow_and_discard_stretches) {
  during_evictions([](char* memory, uint64_t tag) {
    EXPECT(hidden_call(SYS_madvise, memory + kBytes / 2, kBytes / 2, MADV_DONTNEED) == 0);
    EXPECT(holds(memory + kBytes / 2, kBytes / 2, 0) && holds(memory, kBytes / 2, tag));
  });
}

// No move would take a file's private pages, but mremap does.
SCENARIO(overflow_and_map_a_file_in_place_of_stretches) {
  const int file = make_file("zeros", kBytes, 0);
  during_evictions([file](char* memory, uint64_t tag) {
    EXPECT(hidden_call(SYS_munmap, memory, kBytes) == 0);
    EXPECT(mmap(memory, kBytes, kReadWrite, MAP_PRIVATE | MAP_FIXED_NOREPLACE, file, 0) == memory);
    fill(memory, kBytes, ~tag);
    usleep(300);
    EXPECT(holds(memory, kBytes, ~tag));
  });
}

SCENARIO(overflow_and_fork_beside_stretches) {
  during_evictions([](char* memory, uint64_t tag) {
    const auto is_right = [=] { return holds(memory, kBytes, tag); };
    if (tag % 3 == 0) in_raw_child(is_right);
    EXPECT(is_right());
  });
}

// Only mremap can put a read-only page back, and the agent then takes no more stretches.
SCENARIO(overflow_while_a_pipe_holds_stretches) {
  const Readers readers;
  for (uint64_t tag = 1; tag <= 60; ++tag)
    pipe_sees_later_writes(tag, tag <= 40 ? kReadWrite : PROT_READ);
}

// As a debugger does. A page of zeros that it left there must not pass for a victim.
SCENARIO(overflow_while_an_outsider_reads_staged_stretches) {
  const pid_t parent = getpid();
  const pid_t reader = start_child([parent] {
    for (size_t half = 0; getppid() == parent; ++half) {
      char byte = 0;
      const iovec to{&byte, 1};
      const uintptr_t address = pagelend::job::kRemapStaging.start + half % 64 * kHalf;
      const iovec from{reinterpret_cast<void*>(address), 1};
      process_vm_readv(parent, &to, 1, &from, 1, 0);
    }
  });
  during_evictions([](char* memory, uint64_t tag) { EXPECT(holds(memory, kBytes, tag)); });
  EXPECT(kill(reader, SIGKILL) == 0 && status_of(reader) != 0);
}
