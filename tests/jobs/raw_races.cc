// Calls that the agent does not see meet a fork, or a file that goes back to the kernel.
// tests/system/heap/test_pager_raw_races.py says which of them end the job.

#include <linux/userfaultfd.h>
#include <poll.h>
#include <sched.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>

#include <atomic>
#include <thread>

#include "kit.h"

using namespace kit;  // NOLINT(google-build-using-namespace)

// The threads that are held meanwhile notice nothing, and lose no signal.
SCENARIO(threads_wait_while_a_file_goes_back) {
  churn();
  const int file = make_file("index", 2 * kMiB, 4);
  int ends[2];
  epoll_event event{.events = EPOLLIN};
  const int waiter = epoll_create1(0);
  EXPECT(pipe(ends) == 0 && epoll_ctl(waiter, EPOLL_CTL_ADD, ends[0], &event) == 0);
  const std::jthread sleeper([&] { EXPECT(epoll_wait(waiter, &event, 1, -1) == 1); });
  static std::atomic<int> handled;
  signal(SIGUSR1, [](int) { ++handled; });
  const std::jthread signaller([](const std::stop_token& stop) {
    for (int sent = 1; !stop.stop_requested(); ++sent) {
      EXPECT(raise(SIGUSR1) == 0 && handled == sent);
      std::jthread([] {}).join();
    }
  });
  for (int round = 0; round < 100; ++round) {
    char* mapped = map(2 * kMiB, PROT_READ, MAP_SHARED, file);
    EXPECT(mprotect(mapped, 2 * kMiB, PROT_READ | PROT_EXEC) == 0);
    EXPECT(holds(mapped, 2 * kMiB, 4) && munmap(mapped, 2 * kMiB) == 0);
  }
  EXPECT(write(ends[1], "", 1) == 1);
}

namespace {

// Gives a mapping of a whole file, of which only the first half was mapped through the C library.
char* grown_file() {
  keep_raw_growth();
  churn();
  char* mapped = map(kOverflow, PROT_READ, MAP_SHARED, make_file("index", 2 * kOverflow, 4));
  return reinterpret_cast<char*>(
      from_library()(SYS_mremap, mapped, kOverflow, 2 * kOverflow, MREMAP_MAYMOVE, 0));
}

void check_last_word(const char* mapped) {
  constexpr size_t kLast = 2 * kOverflow / 8 - 1;
  EXPECT(reinterpret_cast<const uint64_t*>(mapped)[kLast] == word_of(4, kLast));
}

}  // namespace

SCENARIO(library_grows_a_file) { check_last_word(grown_file()); }

SCENARIO(library_grows_a_file_that_goes_back) {
  char* mapped = grown_file();
  EXPECT(mprotect(mapped + kOverflow - kMiB, kMiB, PROT_READ | PROT_EXEC) == 0);
  check_last_word(mapped);
}

SCENARIO(library_grows_a_file_and_unmaps_its_start) {
  char* mapped = grown_file();
  EXPECT(munmap(mapped, kOverflow) == 0);
  check_last_word(mapped);
}

namespace {

// A fork tells each userfaultfd in the order of their addresses, and waits for each. So one of our
// own, on the lowest page, keeps the fork's event from the node for as long as we like.
int userfaultfd_that_delays_forks(SystemCall call) {
  void* const lowest = reinterpret_cast<void*>(kMiB);
  EXPECT(call(SYS_mmap, lowest, kHalf, kReadWrite, kAnonymous | MAP_FIXED, -1) == kMiB);
  const auto userfaultfd = static_cast<int>(syscall(SYS_userfaultfd, O_NONBLOCK));
  uffdio_api api{.api = UFFD_API, .features = UFFD_FEATURE_EVENT_FORK};
  uffdio_register page{.range = {kMiB, kHalf}, .mode = UFFDIO_REGISTER_MODE_MISSING};
  EXPECT(ioctl(userfaultfd, UFFDIO_API, &api) == 0);
  EXPECT(ioctl(userfaultfd, UFFDIO_REGISTER, &page) == 0);
  return userfaultfd;
}

constexpr size_t kBlockBytes = 8 * kHalf;

// The change comes after the fork has copied the mappings, and is reported before it. The first
// child reads only other memory, and the second reads the block.
void overtake_fork(void (*change)(SystemCall, char* block, char* spare)) {
  const SystemCall call = from_library();
  const int delay = userfaultfd_that_delays_forks(call);
  for (const bool reads_block : {false, true}) {
    char* block = filled(kBlockBytes, 1);
    char* other = filled(kBlockBytes, 2);
    char* spare = map(kBlockBytes);
    churn();
    // A child needs no page from the node that it has inherited.
    while (is_job() && is_present(block)) madvise(block, kBlockBytes, MADV_PAGEOUT);
    std::jthread forker([=] {
      in_child([=] {
        EXPECT(holds(other, kBlockBytes, 2) && (!reads_block || holds(block, kBlockBytes, 1)));
      });
    });
    pollfd event{.fd = delay, .events = POLLIN};
    EXPECT(poll(&event, 1, -1) == 1);
    change(call, block, spare);
    uffd_msg message{};
    EXPECT(read(delay, &message, sizeof message) > 0 && close(message.arg.fork.ufd) == 0);
    forker.join();
    dprintf(STDOUT_FILENO, "forked\n");
  }
}

}  // namespace

SCENARIO(library_unmaps_during_a_fork) {
  overtake_fork([](SystemCall call, char* block, char* /*spare*/) {
    EXPECT(call(SYS_munmap, block, kBlockBytes, 0, 0, 0) == 0);
  });
}

SCENARIO(library_discards_during_a_fork) {
  overtake_fork([](SystemCall call, char* block, char* /*spare*/) {
    EXPECT(call(SYS_madvise, block, kBlockBytes, MADV_DONTNEED, 0, 0) == 0);
  });
}

SCENARIO(library_moves_during_a_fork) {
  overtake_fork([](SystemCall call, char* block, char* spare) {
    EXPECT(call(SYS_mremap, block, kBlockBytes, kBlockBytes, MREMAP_MAYMOVE | MREMAP_FIXED,
                reinterpret_cast<long>(spare)) > 0);
  });
}

// The node has no reason for doubt, however soon the fork follows.
SCENARIO(library_discards_and_then_forks) {
  const SystemCall call = from_library();
  char* memory = filled(kOverflow, 1);
  churn();
  for (size_t done = 0; done < 200 * kBlockBytes; done += kBlockBytes) {
    EXPECT(call(SYS_madvise, memory + done, kBlockBytes, MADV_DONTNEED, 0, 0) == 0);
    const long child = call(SYS_fork, nullptr, 0, 0, 0, 0);
    if (child == 0) _exit(holds(memory + done, kBlockBytes, 0) ? 0 : 1);
    EXPECT(status_of(static_cast<pid_t>(child)) == 0);
  }
}
