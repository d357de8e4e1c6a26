// Calls that few programs make, and that change or read memory behind a pager's back.

#include <linux/filter.h>
#include <linux/seccomp.h>
#include <linux/userfaultfd.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/shm.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <atomic>
#include <csignal>
#include <thread>

#include "ring.h"

using namespace kit;  // NOLINT(google-build-using-namespace)

namespace {

char* evicted(size_t bytes, uint64_t tag) {
  char* memory = filled(bytes, tag);
  churn();
  return memory;
}

char* paged_file(int sharing) {
  char* mapped = map(4 * kMiB, PROT_READ, sharing, make_file("index", 4 * kMiB, 4));
  EXPECT(holds(mapped, 4 * kMiB, 4));
  churn();
  return mapped;
}

}  // namespace

SCENARIO(sealed_memory_refuses_discards) {
  constexpr long kMseal = 462;
  char* memory = filled(2 * kMiB, 1);
  char* sealed = memory + kMiB;
  fill(sealed, kMiB, 2);
  churn();
  EXPECT(mprotect(sealed, kMiB, PROT_READ) == 0);
  if (syscall(kMseal, sealed, kMiB, 0) != 0) return;
  for (const int advice : {MADV_FREE, MADV_DONTNEED}) EXPECT(madvise(sealed, kMiB, advice) != 0);
  EXPECT(madvise(memory, 2 * kMiB, kInstallGuard) != 0);
  madvise(memory, kMiB, kRemoveGuard);
  EXPECT(holds(sealed, kMiB, 2));
}

SCENARIO(free_stops_at_a_file) {
  const int file = make_file("index", kMiB, 4);
  char* memory = filled(2 * kMiB, 1);
  char* copy = memory + kMiB;
  EXPECT(mmap(copy, kMiB, kReadWrite, MAP_PRIVATE | MAP_FIXED, file, 0) == copy);
  fill(copy, kMiB, 2);
  churn();
  EXPECT(madvise(memory, 2 * kMiB, MADV_FREE) != 0 && errno == EINVAL && holds(copy, kMiB, 2));
}

SCENARIO(advice_that_keeps_content) {
  constexpr int kCollapse = 25;
  char* memory = evicted(8 * kMiB, 1);
  for (const int advice : {MADV_HUGEPAGE, kCollapse, MADV_REMOVE, MADV_MERGEABLE, MADV_COLD,
                           MADV_POPULATE_READ, MADV_POPULATE_WRITE, MADV_DONTDUMP}) {
    EXPECT(*reinterpret_cast<volatile uint64_t*>(memory + 4 * kMiB) != 0);
    madvise(memory, 8 * kMiB, advice);
    churn();
  }
  EXPECT(holds(memory, 8 * kMiB, 1));
}

// The kernel reports neither the attaching nor the detaching.
SCENARIO(shared_memory_replaces_a_heap) {
  const SystemCall call = from_library();
  const int segment = shmget(IPC_PRIVATE, 2 * kMiB, 0600);
  char* memory = filled(2 * kMiB, 1);
  EXPECT(shmat(segment, memory, SHM_REMAP) == memory && shmctl(segment, IPC_RMID, nullptr) == 0);
  EXPECT(holds(memory, 2 * kMiB, 0) && shmdt(memory) == 0);
  EXPECT(call(SYS_mmap, memory, 2 * kMiB, kReadWrite, kAnonymous | MAP_FIXED, -1) > 0);
  fill(memory, 2 * kMiB, 2);
  churn();
  EXPECT(holds(memory, 2 * kMiB, 2));
}

// One of the two lands in the middle of one of the pager's pages, for each state of its neighbours.
SCENARIO(shared_memory_replaces_half_a_page) {
  for (const uint64_t tag : {0, 1}) {
    char* memory = tag == 0 ? map(16 * kHalf) : filled(16 * kHalf, tag);
    madvise(memory, 16 * kHalf, MADV_PAGEOUT);
    churn();
    const int segment = shmget(IPC_PRIVATE, kHalf, 0600);
    for (char* half : {memory + 4 * kHalf, memory + 9 * kHalf}) {
      EXPECT(shmat(segment, half, SHM_REMAP) == half);
    }
    EXPECT(shmctl(segment, IPC_RMID, nullptr) == 0);
    auto* words = reinterpret_cast<volatile uint64_t*>(memory);
    for (const size_t half : {3, 5, 8, 10}) {
      const size_t index = half * kHalf / sizeof(uint64_t);
      EXPECT(words[index] == word_of(tag, index));
      words[index] = half;
    }
  }
}

SCENARIO(shared_file_is_mapped_again_by_mremap) {
  char* mapped = paged_file(MAP_SHARED);
  const auto* again = static_cast<char*>(mremap(mapped, 0, 4 * kMiB, MREMAP_MAYMOVE));
  EXPECT(again != MAP_FAILED && holds(again, 4 * kMiB, 4));
}

SCENARIO(file_is_made_writable_with_a_key) {
  char* copy = paged_file(MAP_PRIVATE);
  EXPECT(syscall(SYS_pkey_mprotect, copy, kMiB, kReadWrite, -1) == 0);
  fill(copy, kMiB, 5);
  churn();
  EXPECT(holds(copy, kMiB, 5));
}

SCENARIO(pipe_holds_pages) {
  constexpr size_t kBytes = 16 * kHalf;
  int ends[2];
  const iovec given{evicted(kBytes, 1), kBytes};
  EXPECT(pipe(ends) == 0 && vmsplice(ends[1], &given, 1, 0) == kBytes);
  const iovec taken{evicted(kBytes, 2), kBytes};
  EXPECT(vmsplice(ends[0], &taken, 1, 0) == kBytes);
  churn();
  EXPECT(holds(taken.iov_base, kBytes, 1) && holds(given.iov_base, kBytes, 1));
}

SCENARIO(another_process_reads_and_writes) {
  char* memory = evicted(kMiB, 1);
  const pid_t child = start_child(pause);
  const iovec theirs{memory, kMiB};
  const iovec ours{map(kMiB), kMiB};
  // Yama may forbid it.
  if (process_vm_readv(child, &ours, 1, &theirs, 1, 0) == kMiB) {
    EXPECT(holds(ours.iov_base, kMiB, 1));
    fill(ours.iov_base, kMiB, 2);
    EXPECT(process_vm_writev(child, &ours, 1, &theirs, 1, 0) == kMiB);
    churn();
    std::memset(ours.iov_base, 0, kMiB);
    EXPECT(process_vm_readv(child, &ours, 1, &theirs, 1, 0) == kMiB);
    EXPECT(holds(ours.iov_base, kMiB, 2) && holds(memory, kMiB, 1));
  }
  EXPECT(kill(child, SIGKILL) == 0 && status_of(child) != 0);
}

SCENARIO(ring_discards) {
  char* memory = evicted(kMiB, 1);
  Ring ring;
  if (!ring.exists()) return;
  // A job's rings take no advice.
  const bool refused = is_job();
  EXPECT(ring.run(advice_request(memory, kMiB, MADV_DONTNEED)) == (refused ? -EACCES : 0));
  EXPECT(holds(memory, kMiB, refused ? 1 : 0));
}

namespace {

// Without moves such a process evicts no dirty page, so a clean file pushes the buffer out.
void read_into_a_fixed_buffer(int protection) {
  constexpr size_t kBytes = 8 * kHalf;
  const int file = make_file("index", kOverflow, 4);
  const iovec buffer{evicted(kBytes, 1), kBytes};
  Ring ring;
  if (!ring.exists()) return;
  const auto pin = [&] {
    return syscall(SYS_io_uring_register, ring.fd(), IORING_REGISTER_BUFFERS, &buffer, 1) == 0;
  };
  // Linux 6.1 cannot wait for a page there.
  if (!pin()) {
    EXPECT(errno == EFAULT);
    fill(buffer.iov_base, kBytes, 1);
    EXPECT(pin());
  }
  EXPECT(mprotect(buffer.iov_base, kBytes, protection) == 0);
  madvise(buffer.iov_base, kBytes, MADV_PAGEOUT);
  EXPECT(holds(map(kOverflow, PROT_READ, MAP_SHARED, file), kOverflow, 4));
  io_uring_sqe request{.opcode = IORING_OP_READ_FIXED, .fd = file, .len = kBytes};
  request.addr = reinterpret_cast<uintptr_t>(buffer.iov_base);
  EXPECT(ring.run(request) == kBytes && holds(buffer.iov_base, kBytes, 4));
}

}  // namespace

SCENARIO(ring_reads_into_a_fixed_buffer) { read_into_a_fixed_buffer(kReadWrite); }
SCENARIO(ring_reads_into_a_read_only_buffer) { read_into_a_fixed_buffer(PROT_READ); }

// Paged memory has a userfaultfd already, so the kernel refuses a second.
SCENARIO(own_userfaultfd) {
  char* memory = evicted(kMiB, 1);
  const auto own = static_cast<int>(syscall(SYS_userfaultfd, UFFD_USER_MODE_ONLY));
  uffdio_api api{.api = UFFD_API};
  uffdio_register watch{.range = {reinterpret_cast<uintptr_t>(memory), kMiB},
                        .mode = UFFDIO_REGISTER_MODE_MISSING};
  EXPECT(ioctl(own, UFFDIO_API, &api) == 0);
  EXPECT(ioctl(own, UFFDIO_REGISTER, &watch) == 0 || errno == EBUSY);
  EXPECT(close(own) == 0 && holds(memory, kMiB, 1));
}

SCENARIO(memory_outlives_its_process) {
  static int ends[2];
  static char* memory = nullptr;
  static pid_t parent = 0;
  EXPECT(pipe(ends) == 0);
  in_child([] {
    memory = evicted(kMiB, 1);
    parent = getpid();
    const auto outlive = [](void*) {
      while (getppid() == parent) usleep(1000);
      usleep(100'000);
      EXPECT(holds(memory, kMiB, 1) && write(ends[1], "!", 1) == 1);
      return 0;
    };
    EXPECT(clone(outlive, map(kMiB) + kMiB, CLONE_VM | SIGCHLD, nullptr) > 0);
  });
  char byte = 0;
  EXPECT(close(ends[1]) == 0 && read(ends[0], &byte, 1) == 1);
}

namespace {

// A raw call locks more than the agent's hook would.
void overflow_while_locking(useconds_t lock_time) {
  char* memory = map(kOverflow);
  EXPECT(from_library()(SYS_mlock2, memory, kOverflow, MLOCK_ONFAULT, 0, 0) == 0);
  const std::jthread unlocker([=] {
    usleep(lock_time);
    munlock(memory, kOverflow);
  });
  fill(memory, kOverflow, 1);
  EXPECT(holds(memory, kOverflow, 1));
}

}  // namespace

namespace {

/// The program itself makes neither call.
void overflow_without(uint32_t call, uint32_t other_call) {
  constexpr uint64_t kTag = 0xd1342543de82ef95;
  sock_filter rules[] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
                         BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, call, 1, 0),
                         BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, other_call, 0, 1),
                         BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_KILL_PROCESS),
                         BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)};
  const sock_fprog filter{std::size(rules), rules};
  EXPECT(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0);
  EXPECT(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter) == 0);
  EXPECT(holds(filled(3 * kOverflow, kTag), 3 * kOverflow, kTag));
}

}  // namespace

SCENARIO(overflow_without_opening_files) { overflow_without(SYS_open, SYS_openat); }

SCENARIO(overflow_without_masking_or_advising) {
  overflow_without(SYS_rt_sigprocmask, SYS_madvise);
}

SCENARIO(overflow_while_locking_briefly) { overflow_while_locking(1'000'000); }

SCENARIO(overflow_while_locking_for_long) { overflow_while_locking(200'000'000); }
