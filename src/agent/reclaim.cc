#include "agent/reclaim.h"

#include <cpuid.h>
#include <fcntl.h>
#include <sys/uio.h>

#include "agent/process.h"

namespace pagelend::agent {

constinit std::atomic<uintptr_t> freed_half = 0;

// It ORs zero into the first word. A thread that waits on that word is woken only if the word has
// one unlikely value, and futexes may wake for no reason anyway.
bool touch(Range half) {
  constexpr int kOperation = FUTEX_OP(FUTEX_OP_OR, 0, FUTEX_OP_CMP_EQ, -1789);
  uint32_t unawaited = 0;
  return !failed(sys(SYS_futex, &unawaited, FUTEX_WAKE_OP_PRIVATE, 0, 0, half.start, kOperation));
}

// The kernel does so before it moves pages to another NUMA node, even if there are none to move.
void empty_page_queues() {
  const int nodes[1] = {};
  sys(SYS_move_pages, 0, 0, nullptr, nodes, nullptr, 0);
}

void allow_every_key() {
  unsigned a = 0;
  unsigned b = 0;
  unsigned features = 0;
  unsigned d = 0;
  if (__get_cpuid_count(7, 0, &a, &b, &features, &d) != 0 && (features & bit_OSPKE) != 0) {
    asm volatile("wrpkru" : : "a"(0), "c"(0), "d"(0) : "memory");
  }
}

Holder::Holder() : thread_(static_cast<int32_t>(sys(SYS_gettid))) {
  sys(SYS_pipe2, pipe_, O_CLOEXEC);
  // At the usual size, those of 1,024 processes would use up the user's quota for pipes.
  sys(SYS_fcntl, pipe_[0], F_SETPIPE_SZ, kHalfBytes);
}

bool Holder::hold(Range half) const {
  const iovec pages{reinterpret_cast<void*>(half.start), half.bytes()};
  process->control->holder = thread_;
  const bool held = !failed(sys(SYS_vmsplice, pipe_[1], &pages, 1, 0));
  process->control->holder = 0;
  return held;
}

void Holder::release(std::byte* copy) const { sys(SYS_read, pipe_[0], copy, kHalfBytes); }

// If the kernel has taken it already, this faults, and the node ends the job.
void keep_inherited_half() {
  if (freed_half != 0) advise(pages_at(freed_half, kHalfBytes), MADV_POPULATE_WRITE);
  freed_half = 0;
}

}  // namespace pagelend::agent
