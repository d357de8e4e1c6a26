// The kernel writes to a page through a pin, which ignores write protection, or reclaims memory
// itself, while pages are being evicted.

#include <sched.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <thread>

#include "ring.h"

using namespace kit;  // NOLINT(google-build-using-namespace)

namespace {

constexpr size_t kBytes = 2 * kMiB;

std::jthread keep_evicting(char* memory, size_t bytes) {
  return std::jthread([=](const std::stop_token& stop) {
    for (; !stop.stop_requested(); usleep(3000)) madvise(memory, bytes, MADV_PAGEOUT);
  });
}

/// The first whole one of the pager's. A second half that is pinned stays behind when its page
/// leaves.
char* first_page(char* memory) {
  return memory + reinterpret_cast<uintptr_t>(memory) % (2 * kHalf);
}

/// What the kernel does when the machine is short of memory.
void reclaim(SystemCall call, char* memory, size_t bytes) {
  EXPECT(call(SYS_madvise, memory, bytes, MADV_PAGEOUT, 0, 0) == 0);
}

// The call pins all its pages before it writes the first, and so holds some while it waits for
// others.
void write_through_pins(char* memory) {
  char* sources[] = {filled(kBytes, 1), filled(kBytes, 2)};
  const std::jthread evictor = keep_evicting(memory, kBytes);
  for (size_t i = 0; i < 100; ++i) {
    const iovec from{sources[i % 2], kBytes};
    const iovec to{memory, kBytes};
    madvise(memory, kBytes, MADV_PAGEOUT);
    // Every other write begins in the middle of an eviction.
    while (is_job() && i % 2 == 1 && is_present(first_page(memory))) sched_yield();
    EXPECT(process_vm_writev(getpid(), &from, 1, &to, 1, 0) == kBytes);
    EXPECT(holds(memory, kBytes, 1 + i % 2));
  }
}

// A pool frees its idle buffers, which stay registered. Its next write cancels the advice.
void read_into_freed_buffer() {
  constexpr size_t kBufferBytes = 16 * kHalf;
  const int file = make_file("index", kBufferBytes, 4);
  Ring ring;
  char* buffer = map(kBufferBytes);
  const iovec pinned{buffer, kBufferBytes};
  if (!ring.exists()) return;
  EXPECT(syscall(SYS_io_uring_register, ring.fd(), IORING_REGISTER_BUFFERS, &pinned, 1) == 0);
  EXPECT(madvise(buffer, kBufferBytes, MADV_FREE) == 0);
  fill(buffer, kBufferBytes, 1);
  io_uring_sqe request{.opcode = IORING_OP_READ_FIXED, .fd = file, .len = kBufferBytes};
  request.addr = reinterpret_cast<uintptr_t>(buffer);
  EXPECT(ring.run(request) == kBufferBytes && holds(buffer, kBufferBytes, 4));
}

}  // namespace

SCENARIO(pinned_writes) { write_through_pins(map(kBytes)); }

// The kernel moves such memory only to more of its kind.
SCENARIO(pinned_writes_to_code) { write_through_pins(map(kBytes, kReadWrite | PROT_EXEC)); }

SCENARIO(pinned_writes_under_a_key) {
  char* memory = map(kBytes);
  // A processor without keys gives -1, which is the default.
  EXPECT(pkey_mprotect(memory, kBytes, kReadWrite, pkey_alloc(0, 0)) == 0);
  write_through_pins(memory);
}

SCENARIO(pinned_writes_while_the_kernel_reclaims) {
  const SystemCall call = from_library();
  char* memory = map(kBytes, kReadWrite | PROT_EXEC);
  const std::jthread kernel([=](const std::stop_token& stop) {
    for (; !stop.stop_requested(); usleep(20)) reclaim(call, memory, kBytes);
  });
  write_through_pins(memory);
}

SCENARIO(library_opens_for_direct_io) {
  const SystemCall call = from_library();
  const auto open_direct = [&](std::string name, uint64_t tag) {
    close(make_file(name, kBytes, tag));
    return static_cast<int>(call(SYS_open, name.data(), O_RDONLY | O_DIRECT, 0, 0, 0));
  };
  const int files[] = {open_direct("first", 1), open_direct("second", 2)};
  char* buffer = map(kBytes);
  const std::jthread evictor = keep_evicting(buffer, kBytes);
  for (size_t i = 0; i < 100; ++i) {
    EXPECT(pread(files[i % 2], buffer, kBytes, 0) == kBytes && holds(buffer, kBytes, 1 + i % 2));
  }
}

// The kernel reads the list through a pin that VmPin leaves out.
SCENARIO(ring_takes_a_provided_buffer) {
  auto* list = reinterpret_cast<io_uring_buf*>(filled(kHalf, 0));
  Ring ring;
  const io_uring_buf_reg provided{.ring_addr = reinterpret_cast<uintptr_t>(list),
                                  .ring_entries = 1};
  EXPECT(!ring.exists() ||
         syscall(SYS_io_uring_register, ring.fd(), IORING_REGISTER_PBUF_RING, &provided, 1) == 0);
  const int file = make_file("index", kHalf, 4);
  madvise(list, kHalf, MADV_PAGEOUT);
  churn();
  if (!ring.exists()) return;
  char* buffer = map(kHalf);
  // The first entry's spare field is the list's length.
  *list = {.addr = reinterpret_cast<uintptr_t>(buffer), .len = kHalf, .resv = 1};
  const io_uring_sqe request{
      .opcode = IORING_OP_READ, .flags = IOSQE_BUFFER_SELECT, .fd = file, .len = kHalf};
  EXPECT(ring.run(request) == kHalf && holds(buffer, kHalf, 4));
}

SCENARIO(ring_reads_into_a_buffer_that_has_been_freed) {
  read_into_freed_buffer();
  churn();
}

// The pipe has the pages as they are freed, so the kernel keeps them.
SCENARIO(pages_that_outlast_being_freed_can_leave_later) {
  constexpr size_t kHeld = 16 * kHalf;
  churn();
  char* memory = filled(kHeld, 1);
  const iovec held{memory, kHeld};
  int ends[2] = {};
  EXPECT(pipe(ends) == 0 && vmsplice(ends[1], &held, 1, 0) == kHeld);
  EXPECT(madvise(memory, kHeld, MADV_FREE) == 0 && is_present(memory));
  fill(memory, kHeld, 2);
  EXPECT(close(ends[0]) == 0 && close(ends[1]) == 0);
  for (int tries = 0; is_job() && is_present(memory); ++tries) {
    EXPECT(tries < 10'000 && madvise(memory, kHeld, MADV_PAGEOUT) == 0);
    usleep(1000);
  }
  EXPECT(holds(memory, kHeld, 2));
}

SCENARIO(library_frees_during_eviction) {
  const SystemCall call = from_library();
  replace_during_eviction([=](char* memory, size_t bytes) {
    EXPECT(call(SYS_madvise, memory, bytes, MADV_FREE, 0, 0) == 0);
  });
}

// The kernel empties the range well after it has reported the discard.
SCENARIO(library_discards_late_in_an_eviction) {
  const SystemCall call = from_library();
  char* memory = map(kBytes);
  for (uint64_t round = 1; round <= 1000; ++round) {
    fill(memory, kBytes, round);
    madvise(memory + kBytes - 64 * kHalf, 64 * kHalf, MADV_PAGEOUT);
    usleep(round % 200);
    EXPECT(call(SYS_madvise, memory, kBytes, MADV_DONTNEED, 0, 0) == 0);
    EXPECT(holds(memory, kBytes, 0));
  }
}
