// Correct programs that meet the eviction of a comb: clean pages with holes between them.

#include <sys/uio.h>

#include <array>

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

void pipe_sees_later_writes(uint64_t tag) {
  char* memory = comb(tag);
  std::array<int, 2> ends{};
  EXPECT(pipe(ends.data()) == 0);
  for (size_t page = 0; page < kPages; page += 2) {
    const iovec held{memory + page * kPage, kPage};
    EXPECT(hidden_call(SYS_vmsplice, ends[1], &held, 1, 0) == kPage);
  }
  page_out_and_wait(memory);
  EXPECT(holds(memory, kBytes, tag));
  fill(memory, kBytes, ~tag);
  for (size_t page = 0; page < kPages; page += 2) {
    std::array<char, kPage> piped{};
    EXPECT(read(ends[0], piped.data(), kPage) == kPage);
    EXPECT(std::memcmp(piped.data(), memory + page * kPage, kPage) == 0);
  }
  EXPECT(close(ends[0]) == 0 && close(ends[1]) == 0);
  EXPECT(munmap(memory, kBytes) == 0);
}

}  // namespace

SCENARIO(overflow_and_write_into_combs) {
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

SCENARIO(overflow_and_map_a_file_in_place_of_combs) {
  const int file = make_file("zeros", kBytes, 0);
  during_evictions([file](char* memory, uint64_t tag) {
    if (tag < kRounds / 2) return;
    EXPECT(hidden_call(SYS_munmap, memory, kBytes) == 0);
    EXPECT(mmap(memory, kBytes, kReadWrite, MAP_PRIVATE | MAP_FIXED_NOREPLACE, file, 0) == memory);
    fill(memory, kBytes, ~tag);
    usleep(300);
    EXPECT(holds(memory, kBytes, ~tag));
  });
}

SCENARIO(overflow_and_fork_beside_combs) {
  during_evictions([](char* memory, uint64_t tag) {
    const auto is_right = [=] { return holds(memory, kBytes, tag); };
    if (tag % 3 == 0) in_raw_child(is_right);
    EXPECT(is_right());
  });
}

SCENARIO(overflow_and_split_the_mappings_of_combs) {
  during_evictions([](char* memory, uint64_t tag) {
    char* part = memory + kBytes / 2;
    if (tag % 3 == 0) EXPECT(madvise(part, kPage, MADV_NOHUGEPAGE) == 0);
    if (tag % 3 == 1) EXPECT(madvise(part, kPage, MADV_DONTDUMP) == 0);
    if (tag % 3 == 2) EXPECT(mprotect(part, kPage, PROT_READ) == 0);
    usleep(300);
    EXPECT(holds(memory, kBytes, tag));
  });
}

SCENARIO(overflow_and_give_combs_to_a_pipe) {
  during_evictions([](char* /*memory*/, uint64_t tag) {
    if (tag > kRounds - 20) pipe_sees_later_writes(tag);
  });
}

SCENARIO(overflow_and_discard_within_combs) {
  during_evictions([](char* memory, uint64_t tag) {
    EXPECT(hidden_call(SYS_madvise, memory + kBytes / 4, kBytes / 4, MADV_DONTNEED) == 0);
    EXPECT(holds(memory, kBytes / 4, tag) && holds(memory + kBytes / 4, kBytes / 4, 0));
  });
}
