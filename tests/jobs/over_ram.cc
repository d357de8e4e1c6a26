// Each scenario asks for more memory than the machine has, which a plain run is refused, and
// touches a little of it.

#include <sys/sysinfo.h>

#include "kit.h"

namespace {

using namespace kit;  // NOLINT(google-build-using-namespace)

constexpr size_t kPieces = 64;

size_t too_much() {
  struct sysinfo machine{};
  sysinfo(&machine);
  const size_t bytes = (machine.totalram + machine.totalswap) * machine.mem_unit / 2 * 3;
  return bytes - bytes % (kPieces * kHalf);
}

/// Fills twice the node, all over the memory, and reads it back on both sides of a fork.
void use(void* memory) {
  EXPECT(memory != nullptr && memory != MAP_FAILED);
  const auto piece = [&](size_t i) {
    return static_cast<char*>(memory) + too_much() / kPieces * i;
  };
  for (size_t i = 0; i < kPieces; ++i) fill(piece(i), kOverflow / kPieces, i + 1);
  const auto check = [&] {
    for (size_t i = 0; i < kPieces; ++i) EXPECT(holds(piece(i), kOverflow / kPieces, i + 1));
  };
  in_child(check);
  check();
}

SCENARIO(by_malloc) {
  void* memory = std::malloc(too_much());
  use(memory);
  std::free(memory);
}

SCENARIO(by_mmap) { use(map(too_much())); }

SCENARIO(by_mremap) { use(mremap(map(kMiB), kMiB, too_much(), MREMAP_MAYMOVE)); }

SCENARIO(by_mprotect) {
  char* memory = map(too_much(), PROT_NONE);
  EXPECT(mprotect(memory, too_much(), kReadWrite) == 0);
  use(memory);
}

SCENARIO(by_one_brk) {
  void* memory = sbrk(static_cast<intptr_t>(too_much()));
  use(memory);
  EXPECT(brk(memory) == 0 && sbrk(0) == memory);
}

SCENARIO(by_many_brks) {
  void* memory = sbrk(0);
  for (size_t i = 0; i < kPieces; ++i) {
    EXPECT(sbrk(static_cast<intptr_t>(too_much() / kPieces)) != MAP_FAILED);
  }
  use(memory);
}

SCENARIO(by_merged_mappings) {
  char* memory = map(too_much(), PROT_NONE);
  for (size_t at = 0; at < too_much(); at += too_much() / kPieces) {
    EXPECT(mmap(memory + at, too_much() / kPieces, kReadWrite, kAnonymous | MAP_FIXED, -1, 0) ==
           memory + at);
  }
  use(memory);
}

SCENARIO(absurd_request) {
  EXPECT(mmap(nullptr, 100 * too_much(), kReadWrite, kAnonymous, -1, 0) == MAP_FAILED);
  EXPECT(sbrk(static_cast<intptr_t>(100 * too_much())) == MAP_FAILED);
}

}  // namespace

int main(int count, char** arguments) { return run_scenario(count, arguments); }
