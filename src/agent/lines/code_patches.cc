#include "agent/lines/code_patches.h"

#include <fcntl.h>
#include <linux/membarrier.h>
#include <sys/mman.h>
#include <sys/uio.h>

#include <cstring>

#include "agent/base/system.h"
#include "agent/hooks/libc.h"

namespace pagelend::agent {
namespace {

using lines::Patch;

/// Far from where the kernel puts mappings, so that it takes no place that the program has just
/// unmapped and means to map again.
constexpr uintptr_t kPreferredWorkplace = uintptr_t{0x2a5c} << 32U;

/// Pages that differ from their files by patches alone. Unused places are 0.
constinit std::array<uintptr_t, lines::Window::kMaxPatches> patched_pages{};

/// The patches that may be in the code, whichever daemon or parent process asked for them. An
/// unused place has the length 0.
constinit std::array<Patch, lines::Window::kMaxPatches> placed{};

Range span_of(const Patch& patch) { return {patch.address, patch.address + patch.span()}; }

// The code may have been unmapped.
bool is_at(uintptr_t address, std::span<const uint8_t> expected) {
  uint8_t code[Patch::kMaxBytes];
  const iovec to{code, expected.size()};
  const iovec from{reinterpret_cast<void*>(address), expected.size()};
  return sys(SYS_process_vm_readv, sys(SYS_gettid), &to, 1, &from, 1, 0) == std::ssize(expected) &&
         std::memcmp(code, expected.data(), expected.size()) == 0;
}

// The page has just been read, so it is present.
bool is_as_in_its_file(uintptr_t page) {
  constexpr uint64_t kFilePage = uint64_t{1} << 61U;
  const long file = sys(SYS_open, "/proc/thread-self/pagemap", O_RDONLY | O_CLOEXEC);
  uint64_t entry = 0;
  sys(SYS_pread64, file, &entry, sizeof entry, page / kOsPageBytes * sizeof entry);
  sys(SYS_close, file);
  return (entry & kFilePage) != 0;
}

// No byte changes where a thread can run it. The page is moved aside, and meanwhile the threads run
// the file's own code, which must mean the same. It is changed there, every core is serialised, as
// the processor's manuals ask of new code, and it is moved back in one step.
bool replace(uintptr_t address, std::span<const uint8_t> code) {
  constexpr int kMove = MREMAP_MAYMOVE | MREMAP_FIXED;
  const uintptr_t page = round_down(address, kOsPageBytes);
  const long aside = sys(SYS_mmap, kPreferredWorkplace, kOsPageBytes, PROT_NONE,
                         MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (failed(aside)) return false;
  if (!failed(pass_filter(SYS_mremap, page, kOsPageBytes, kOsPageBytes, kMove | MREMAP_DONTUNMAP,
                          aside)) &&
      !failed(sys(SYS_mprotect, aside, kOsPageBytes, PROT_READ | PROT_WRITE))) {
    std::memcpy(reinterpret_cast<void*>(aside + address - page), code.data(), code.size());
    if (!failed(sys(SYS_mprotect, aside, kOsPageBytes, PROT_READ | PROT_EXEC)) &&
        !failed(sys(SYS_membarrier, MEMBARRIER_CMD_PRIVATE_EXPEDITED_SYNC_CORE, 0, 0)) &&
        !failed(pass_filter(SYS_mremap, aside, kOsPageBytes, kOsPageBytes, kMove, page))) {
      return true;
    }
  }
  sys(SYS_munmap, aside, kOsPageBytes);
  return false;
}

bool may_patch(uintptr_t page) {
  if (std::ranges::count(patched_pages, page) > 0) return true;
  auto* const place = std::ranges::find(patched_pages, 0);
  if (place == patched_pages.end() || !is_as_in_its_file(page)) return false;
  *place = page;
  return true;
}

// Once the process has a second thread, this takes the kernel some milliseconds. So it comes
// before the agent's start, which may attach the process.
__attribute__((constructor(102))) void register_for_barriers() {
  sys(SYS_membarrier, MEMBARRIER_CMD_REGISTER_PRIVATE_EXPEDITED_SYNC_CORE, 0, 0);
}

}  // namespace

// It is listed first, since another thread may fork at any time.
bool place_patch(const Patch& patch) {
  auto* const place = std::ranges::find(placed, 0, &Patch::length);
  if (place == placed.end() || has_patch_in(span_of(patch)) ||
      !is_at(patch.address, std::span(patch.original).first(patch.span())) ||
      !may_patch(round_down(patch.address, kOsPageBytes))) {
    return false;
  }
  *place = patch;
  if (replace(patch.address, std::span(patch.patched).first(patch.changed_bytes()))) return true;
  place->length = 0;
  return false;
}

// Dropping the page brings the file's code back, and takes no address space.
bool remove_patches() {
  bool had_any = false;
  for (Patch& patch : placed) {
    had_any |= patch.length != 0;
    if (patch.length != 0 && is_at(patch.address, std::span(patch.patched).first(patch.length)) &&
        !replace(patch.address, std::span(patch.original).first(patch.changed_bytes()))) {
      advise(pages_at(round_down(patch.address, kOsPageBytes), 1), MADV_DONTNEED_LOCKED);
    }
    patch.length = 0;
  }
  return had_any;
}

// A stub has a copy of the instruction, and after it a jump to the program's next one.
uintptr_t original_place_of(uintptr_t instruction) {
  constexpr uint8_t kJump = 0xe9;
  const auto* code = reinterpret_cast<const uint8_t*>(instruction);
  for (size_t length = 1; length <= Patch::kMaxBytes; ++length) {
    int32_t distance = 0;
    std::memcpy(&distance, code + length + 1, sizeof distance);
    const uintptr_t place = instruction + Patch::kJumpBytes + distance;
    const auto is_copied = [&](const Patch& patch) {
      return patch.address == place && std::memcmp(code, patch.original.data(), length) == 0;
    };
    if (code[length] == kJump && std::ranges::any_of(placed, is_copied)) return place;
  }
  return instruction;
}

bool has_patch_in(Range range) {
  return std::ranges::any_of(placed, [&](const Patch& patch) {
    return patch.length != 0 && range.overlaps(span_of(patch));
  });
}

}  // namespace pagelend::agent
