// Where the hooks put mappings. Those that are named `overflow_guarded` need job_guarded.

#include <sys/resource.h>
#include <sys/shm.h>

#include <fstream>
#include <thread>

#include "abi/arena.h"
#include "hidden_call.h"
#include "kit.h"

using namespace kit;  // NOLINT(google-build-using-namespace)

namespace {

using pagelend::job::kArena;
using pagelend::job::Stripes;

constexpr size_t kStripe = 2 * kMiB;
constexpr size_t kTiB = kMiB * kMiB;
constexpr int kReserved = kAnonymous | MAP_NORESERVE;

uintptr_t number(const void* memory) { return reinterpret_cast<uintptr_t>(memory); }
bool is_placed(const void* memory) { return kArena.contains(number(memory)); }
bool keeps_lanes(const char* from, const char* to) {
  return from != to && is_placed(to) && (number(from) - number(to)) % Stripes::kPeriod == 0;
}

char* map_near(uintptr_t address, size_t bytes, int flags = 0) {
  return static_cast<char*>(
      mmap(reinterpret_cast<void*>(address), bytes, kReadWrite, kAnonymous | flags, -1, 0));
}

long map_raw(uintptr_t address, size_t bytes, int flags) {
  return hidden_call(SYS_mmap, address, bytes, PROT_NONE, kReserved | flags, -1);
}

char* remap(char* memory, size_t bytes, size_t new_bytes, int flags, char* target = nullptr) {
  return static_cast<char*>(mremap(memory, bytes, new_bytes, flags, target));
}

size_t count_mappings(const char* memory, size_t bytes) {
  std::ifstream maps("/proc/self/maps");
  size_t count = 0;
  for (std::string line; std::getline(maps, line);)
    count += std::stoull(line, nullptr, 16) - number(memory) < bytes ? 1 : 0;
  return count;
}

// It has one of the kernel's mappings for each stripe, as lanes would give it, and no room to grow.
char* striped(size_t bytes, uint64_t tag) {
  char* memory = map(bytes + kStripe) + 3 * kHalf;
  for (size_t at = kStripe - number(memory) % kStripe; at + kStripe < bytes; at += 2 * kStripe)
    EXPECT(madvise(memory + at, kStripe, MADV_DONTDUMP) == 0);
  fill(memory, bytes, tag);
  EXPECT(count_mappings(memory, bytes) >= bytes / kStripe - 2);
  return memory;
}

}  // namespace

SCENARIO(overflow_in_the_arena) {
  char* first = filled(kMiB + kHalf, 1);
  char* second = filled(kMiB, 2);
  EXPECT(is_placed(first) && second + kMiB == first);
  EXPECT(is_placed(map(kStripe)) && number(map(kStripe)) % kStripe == 0);
  EXPECT(is_placed(std::malloc(kMiB)));
  std::thread([] { EXPECT(is_placed(std::malloc(64))); }).join();
  const char* file = map(4 * kMiB, PROT_READ, MAP_SHARED, make_file("index", 4 * kMiB, 3));
  EXPECT(is_placed(file));

  EXPECT(!is_placed(map(kHalf)) && !is_placed(map(kMiB, kReadWrite, MAP_SHARED | MAP_ANONYMOUS)));
  EXPECT(number(map(kMiB, kReadWrite, kAnonymous | MAP_32BIT)) < UINT32_MAX);
  for (const uintptr_t hint : {3 * kTiB, kArena.start + kTiB})
    EXPECT(number(map_near(hint, kMiB)) == hint);
  EXPECT(is_placed(map_near(number(first), kMiB)));
  EXPECT(map_near(number(first), kMiB, MAP_FIXED_NOREPLACE) == MAP_FAILED && errno == EEXIST);
  churn();
  EXPECT(holds(first, kMiB + kHalf, 1) && holds(second, kMiB, 2) && holds(file, 4 * kMiB, 3));
  in_child([=] { EXPECT(is_placed(filled(kMiB, 4)) && holds(second, kMiB, 2)); });
}

// Each starts at the address that the last has left.
SCENARIO(overflow_and_keep_grown_blocks_together) {
  constexpr size_t kBytes = kMiB / 8;
  const char* top = filled(kOverflow, 1);
  for (uint64_t tag = 1; tag <= 100; ++tag) {
    const char* grown = remap(filled(kBytes, tag), kBytes, 2 * kBytes, MREMAP_MAYMOVE);
    EXPECT(holds(grown, kBytes, tag) && number(grown) > number(top) - Stripes::kPeriod);
  }
}

SCENARIO(overflow_past_a_taken_and_a_full_arena) {
  char* last = filled(kOverflow, 1);
  char* taken = last - kOverflow;
  EXPECT(map_raw(number(taken), kHalf, MAP_FIXED_NOREPLACE) == static_cast<long>(number(taken)));
  char* next = filled(kOverflow, 2);
  EXPECT(is_placed(next) && next < taken);
  EXPECT(!is_placed(map(3 * kTiB, PROT_NONE, kReserved)));
  EXPECT(number(map_near(kArena.start, kHalf, MAP_FIXED)) == kArena.start);
  EXPECT(map_raw(kArena.start, number(next) - kArena.start, MAP_FIXED) == long{kArena.start});
  char* outside = filled(kOverflow, 3);
  char* moved = remap(next, kOverflow, 4 * kOverflow, MREMAP_MAYMOVE);
  EXPECT(!is_placed(outside) && !is_placed(moved));
  EXPECT(holds(last, kOverflow, 1) && holds(moved, kOverflow, 2) && holds(outside, kOverflow, 3));
}

SCENARIO(overflow_guarded_and_use_addresses_again) {
  char* first = filled(kOverflow, 1);
  EXPECT(munmap(first, kOverflow) == 0 && map(kOverflow) == first && holds(first, kOverflow, 0));
  EXPECT(munmap(first + kOverflow / 2, kOverflow / 2) == 0);
  EXPECT(remap(first, kOverflow / 2, kOverflow, MREMAP_MAYMOVE) == first);
  fill(first, kOverflow, 2);

  char* below = filled(kOverflow, 3);
  EXPECT(below + kOverflow == first && hidden_call(SYS_munmap, first, kOverflow) == 0);
  EXPECT(map(kOverflow) != first && map_near(number(first), kOverflow) != first);
  char* moved = remap(below, kOverflow, kOverflow + kMiB, MREMAP_MAYMOVE);
  EXPECT(keeps_lanes(below, moved) && holds(moved, kOverflow, 3));
  EXPECT(map_near(number(first), kOverflow, MAP_FIXED) == first && holds(first, kOverflow, 0));
}

SCENARIO(overflow_guarded_from_raw_calls) {
  constexpr int kMove = MREMAP_MAYMOVE | MREMAP_FIXED;
  char* memory = filled(kOverflow, 1);
  char* outside = filled(kHalf, 2);
  const auto other = static_cast<long>(number(map(kHalf)));
  const auto inside = static_cast<long>(number(memory));
  EXPECT(map_raw(inside, kHalf, MAP_FIXED) == -ENOMEM && map_raw(kArena.start, 1, 0) == -ENOMEM);
  EXPECT(map_raw(kArena.end - kHalf, kHalf, MAP_FIXED_NOREPLACE) == -EEXIST);
  EXPECT(map_raw(kArena.start - kHalf, 2 * kHalf, MAP_FIXED) == -ENOMEM);
  EXPECT(map_raw(kArena.start - kTiB, 2 * kTiB, MAP_FIXED) == -ENOMEM);
  EXPECT(hidden_call(SYS_mremap, memory, kHalf, kHalf, kMove, other) == -ENOMEM);
  EXPECT(hidden_call(SYS_mremap, outside, kHalf, kHalf, kMove, inside) == -ENOMEM);
  EXPECT(hidden_call(SYS_mremap, memory, kHalf, kHalf, MREMAP_MAYMOVE | MREMAP_DONTUNMAP) ==
         -ENOMEM);
  EXPECT(hidden_call(SYS_mremap, memory, kHalf, 2 * kHalf, MREMAP_MAYMOVE) == -ENOMEM);
  const int segment = shmget(IPC_PRIVATE, kHalf, 0600);
  void* attached = shmat(segment, reinterpret_cast<void*>(kArena.start), 0);
  EXPECT(shmctl(segment, IPC_RMID, nullptr) == 0 && number(attached) == kArena.start);
  EXPECT(hidden_call(SYS_shmat, segment, memory, SHM_REMAP) == -EINVAL);
  EXPECT(hidden_call(SYS_madvise, memory, kOverflow, MADV_FREE) == 0);
  EXPECT(hidden_call(SYS_shmat, segment, 0) > 0 && holds(memory, kOverflow, 1));

  EXPECT(map_raw(kArena.end, kHalf, MAP_FIXED) == long{kArena.end});
  EXPECT(hidden_call(SYS_mremap, outside, kHalf, kHalf, kMove, other) == other);
  EXPECT(hidden_call(SYS_mremap, memory, kOverflow, 3 * kMiB) == inside);
  EXPECT(hidden_call(SYS_munmap, memory + 2 * kMiB, kMiB) == 0);
  EXPECT(hidden_call(SYS_madvise, memory + kMiB, kMiB, MADV_DONTNEED) == 0);
  EXPECT(hidden_call(SYS_mprotect, memory, kMiB, PROT_READ) == 0);
  EXPECT(holds(memory, kMiB, 1) && holds(memory + kMiB, kMiB, 0));
}

SCENARIO(overflow_guarded_and_move_stripes) {
  char* memory = striped(kOverflow, 1);
  EXPECT(remap(memory, kOverflow, 2 * kOverflow, 0) == MAP_FAILED && errno == ENOMEM);
  const size_t mappings = count_mappings(memory, kOverflow);
  char* grown = remap(memory, kOverflow, 2 * kOverflow, MREMAP_MAYMOVE);
  EXPECT(keeps_lanes(memory, grown) && count_mappings(grown, kOverflow) <= mappings + 2);
  EXPECT(holds(grown, kOverflow, 1) && holds(grown + kOverflow, kOverflow, 0));
  EXPECT(remap(grown, 2 * kOverflow, kOverflow, 0) == grown);
  EXPECT(remap(grown, kOverflow, kOverflow + kMiB, 0) == grown);

  char* copy = remap(grown, kOverflow, kOverflow, MREMAP_MAYMOVE | MREMAP_DONTUNMAP);
  EXPECT(keeps_lanes(grown, copy) && holds(copy, kOverflow, 1) && holds(grown, kOverflow, 0));
  char* inside = filled(kOverflow + kHalf, 2) + kHalf;
  char* outside = map_near(3 * kTiB, kOverflow);
  for (char* target : {inside, outside, grown}) {
    EXPECT(remap(copy, kOverflow, kOverflow, MREMAP_MAYMOVE | MREMAP_FIXED, target) == target);
    EXPECT(count_mappings(copy, kOverflow) == 0 && holds(target, kOverflow, 1));
    copy = target;
  }
}

SCENARIO(overflow_guarded_and_copy_to_other_lanes) {
  constexpr int kMove = MREMAP_MAYMOVE | MREMAP_FIXED;
  char* memory = filled(kOverflow, 1);
  char* target = filled(2 * kOverflow, 2) + kHalf;
  fill(memory + kMiB, kMiB, 3);
  fill(memory + 2 * kMiB, kMiB, 4);
  fill(memory + 3 * kMiB, kOverflow - 3 * kMiB, 5);
  EXPECT(mprotect(memory + kMiB, kMiB, PROT_NONE) == 0);
  EXPECT(madvise(memory + 2 * kMiB, kMiB, MADV_WIPEONFORK) == 0);
  EXPECT(remap(memory, kOverflow, kOverflow + kMiB, kMove, target) == target);
  EXPECT(count_mappings(memory, kOverflow) == 0 && holds(target, kMiB, 1));
  EXPECT(holds(target + 3 * kMiB, kOverflow - 3 * kMiB, 5) && holds(target + kOverflow, kMiB, 0));
  in_child([=] { EXPECT(holds(target + 2 * kMiB, kMiB, 0) && holds(target, kMiB, 1)); });
  EXPECT(access(target + kMiB, F_OK) == -1 && errno == EFAULT);
  EXPECT(mprotect(target + kMiB, kMiB, PROT_READ) == 0 && holds(target + kMiB, kMiB, 3));

  EXPECT(remap(target, kMiB, kMiB, kMove | MREMAP_DONTUNMAP, memory) == memory);
  EXPECT(holds(memory, kMiB, 1) && holds(target, kMiB, 0));
  EXPECT(remap(memory, 2 * kMiB, 2 * kMiB, kMove, target) == MAP_FAILED && errno == EFAULT);
  EXPECT(remap(memory, kMiB, kHalf, kMove, target) == target && holds(target, kHalf, 1));
  EXPECT(count_mappings(memory, kMiB) == 0);

  char* shared = map(kMiB, kReadWrite, MAP_SHARED | MAP_ANONYMOUS);
  EXPECT(remap(shared, kMiB, kMiB, kMove, target) == target);
  in_child([=] { fill(target, kMiB, 6); });
  EXPECT(holds(target, kMiB, 6));

  std::thread([] {}).join();
  char* source = target + 2 * kMiB;
  EXPECT(remap(source, kMiB, kMiB, kMove | MREMAP_DONTUNMAP, target) == MAP_FAILED);
  EXPECT(errno == ENOMEM && holds(source, kMiB, 4) && holds(target, kMiB, 6));
}

// The agent replaces the mapping twice: by memory that is paged, and by a checked copy.
SCENARIO(overflow_guarded_with_an_index) {
  const int file = make_file("index", kOverflow, 1);
  char* index = map(kOverflow, PROT_READ, MAP_PRIVATE, file);
  EXPECT(is_placed(index) && holds(index, kOverflow, 1) && resident_bytes() < 24 * kMiB);
  char* grown = remap(index, kMiB, 2 * kMiB, MREMAP_MAYMOVE);
  EXPECT(keeps_lanes(index, grown) && holds(grown, 2 * kMiB, 1));
}

// As in a plain run, the limit needs room only for what is added.
SCENARIO(overflow_guarded_and_grow_at_a_limit) {
  char* memory = striped(kOverflow, 1);
  size_t pages = 0;
  std::ifstream("/proc/self/statm") >> pages;
  const rlimit limit{pages * kHalf + kOverflow / 2, RLIM_INFINITY};
  EXPECT(setrlimit(RLIMIT_AS, &limit) == 0);
  EXPECT(remap(memory, kOverflow, 4 * kOverflow, MREMAP_MAYMOVE) == MAP_FAILED && errno == ENOMEM);
  char* grown = remap(memory, kOverflow, kOverflow + 4 * kMiB, MREMAP_MAYMOVE);
  EXPECT(keeps_lanes(memory, grown) && holds(grown, kOverflow, 1));
}
