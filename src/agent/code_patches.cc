#include "agent/code_patches.h"

#include <sys/mman.h>
#include <sys/uio.h>

#include <cstring>

#include "agent/system.h"

namespace pagelend::agent {
namespace {

using lines::Patch;

constinit std::atomic<int> unloading = 0;
/// The process that is setting a patch, or 0. A forked child may inherit its parent's.
constinit std::atomic<long> patching = 0;

// The code may have been unmapped.
bool is_at(uintptr_t address, const uint8_t* expected, size_t bytes) {
  uint8_t code[Patch::kMaxBytes];
  const iovec to{code, bytes};
  const iovec from{reinterpret_cast<void*>(address), bytes};
  return sys(SYS_process_vm_readv, sys(SYS_gettid), &to, 1, &from, 1, 0) ==
             static_cast<long>(bytes) &&
         std::memcmp(code, expected, bytes) == 0;
}

// One store inside a cache line replaces one instruction, so every thread runs the old or the new.
// The second mprotect interrupts the other cores, which then fetch the code anew.
bool replace(uintptr_t address, const uint8_t* code, size_t bytes) {
  const uintptr_t page = round_down(address, kOsPageBytes);
  if (failed(sys(SYS_mprotect, page, kOsPageBytes, PROT_READ | PROT_WRITE | PROT_EXEC)))
    return false;
  const uintptr_t line_end = round_down(address, Patch::kCacheLineBytes) + Patch::kCacheLineBytes;
  const uintptr_t start = std::min(address, line_end - sizeof(uint64_t));
  auto* word = reinterpret_cast<uint64_t*>(start);
  uint64_t before = 0;
  std::memcpy(&before, word, sizeof before);
  for (uint64_t after = before;; after = before) {
    std::memcpy(reinterpret_cast<uint8_t*>(&after) + (address - start), code, bytes);
    if (__atomic_compare_exchange_n(word, &before, after, false, __ATOMIC_SEQ_CST,
                                    __ATOMIC_SEQ_CST)) {
      break;
    }
  }
  sys(SYS_mprotect, page, kOsPageBytes, PROT_READ | PROT_EXEC);
  return true;
}

}  // namespace

bool set_patch(const Patch& patch, bool is_wanted) {
  const uint8_t* from = (is_wanted ? patch.original : patch.patched).data();
  const uint8_t* to = (is_wanted ? patch.patched : patch.original).data();
  patching = sys(SYS_getpid);
  const bool is_set = unloading == 0 &&
                      is_at(patch.address, from, is_wanted ? patch.span() : patch.length) &&
                      replace(patch.address, to, patch.changed_bytes());
  patching = 0;
  return is_set;
}

Unloading::Unloading() {
  ++unloading;
  while (patching != 0 && patching == sys(SYS_getpid)) sys(SYS_sched_yield);
}

Unloading::~Unloading() { --unloading; }

}  // namespace pagelend::agent
