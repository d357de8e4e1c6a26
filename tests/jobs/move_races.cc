// A raw call meets the agent between its last check of a victim and its move.

#include <linux/filter.h>
#include <linux/seccomp.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <atomic>
#include <csignal>
#include <thread>

#include "kit.h"

using namespace kit;  // NOLINT(google-build-using-namespace)

namespace {

/// UFFDIO_MOVE, and the start of its argument.
constexpr uint32_t kMoveRequest = 0xc028aa05;
struct Move {
  char* to;
  char* from;
};

/// Stops every thread of the process, the agent's too, at the start of each move.
class MoveTrap {
 public:
  MoveTrap() {
    sock_filter filter[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_ioctl, 0, 3),
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, args[1])),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, kMoveRequest, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_USER_NOTIF),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
    };
    const sock_fprog program{std::size(filter), filter};
    constexpr int kFlags = SECCOMP_FILTER_FLAG_NEW_LISTENER | SECCOMP_FILTER_FLAG_TSYNC |
                           SECCOMP_FILTER_FLAG_TSYNC_ESRCH;
    EXPECT(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0);
    listener_ = static_cast<int>(syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, kFlags, &program));
    EXPECT(listener_ >= 0);
  }

  /// Gives what the stopped move is about to take, or null if none comes soon.
  char* catch_one() {
    pollfd ready{.fd = listener_, .events = POLLIN};
    caught_ = {};
    if (poll(&ready, 1, 10) != 1 || ioctl(listener_, SECCOMP_IOCTL_NOTIF_RECV, &caught_) != 0) {
      return nullptr;
    }
    return reinterpret_cast<const Move*>(caught_.data.args[2])->from;
  }

  void let_go() const {
    seccomp_notif_resp answer{.id = caught_.id, .flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE};
    ioctl(listener_, SECCOMP_IOCTL_NOTIF_SEND, &answer);
  }

 private:
  int listener_;
  seccomp_notif caught_{};
};

enum class Step : uint8_t { start, evict, fault, replace, replaced, moved };
std::atomic<Step> step;

void await(Step wanted) {
  while (step < wanted) usleep(1000);
}

/// What the threads touch before a step must not fault during it.
void keep_stack_resident() {
  char* top = static_cast<char*>(__builtin_frame_address(0));
  EXPECT(mlock(top - 4 * kHalf, 4 * kHalf) == 0);
}

}  // namespace

// The daemon is slow over its reads. It sees a fault, which a signal then withdraws, so that its
// read gives the event of a raw mmap. That must not let the agent take the new memory. A busy
// machine can spoil the order of these steps, but no order may give wrong bytes.
SCENARIO(library_replaces_a_victim_while_a_signal_withdraws_a_fault) {
  constexpr useconds_t kStepMicroseconds = 150'000;
  const SystemCall call = from_library();
  const char* evicted = filled(kMiB, 1);
  churn();
  char* victim = filled(2 * kHalf, 2);
  signal(SIGUSR1, [](int) { await(Step::moved); });
  std::jthread faulter([&] {
    keep_stack_resident();
    await(Step::fault);
    EXPECT(holds(evicted, kHalf, 1));
  });
  const std::jthread replacer([&] {
    keep_stack_resident();
    await(Step::replace);
    EXPECT(call(SYS_mmap, victim, 2 * kHalf, kReadWrite, kAnonymous | MAP_FIXED, -1) > 0);
    fill(victim, 2 * kHalf, 3);
    Step before = Step::replace;
    step.compare_exchange_strong(before, Step::replaced);
    await(Step::moved);
    // A failed EXPECT allocates, and so would wait for the daemon.
    if (!holds(victim, 2 * kHalf, 3)) EXPECT(write(STDERR_FILENO, "wrong bytes\n", 12) == 12);
  });
  const std::jthread evicter([&] {
    await(Step::evict);
    while (step == Step::evict && madvise(victim, 2 * kHalf, MADV_PAGEOUT) == 0) usleep(20'000);
    await(Step::moved);
  });
  usleep(kStepMicroseconds);
  fill(victim, 2 * kHalf, 2);
  MoveTrap trap;
  step = Step::evict;
  while (trap.catch_one() != victim) trap.let_go();

  close(creat("slow", 0644));
  step = Step::fault;
  usleep(kStepMicroseconds);
  pthread_kill(faulter.native_handle(), SIGUSR1);
  usleep(kStepMicroseconds);
  step = Step::replace;
  for (int steps = 0; steps < 100 && step != Step::replaced; ++steps) usleep(10'000);
  unlink("slow");
  do trap.let_go();
  while (trap.catch_one() != nullptr);
  step = Step::moved;
  std::thread([trap]() mutable {
    for (;; trap.let_go()) trap.catch_one();
  }).detach();
}

// The batch has two runs, so the agent is held once before the first page leaves, and once after.
SCENARIO(library_clears_soft_dirty_bits_before_a_move) {
  const SystemCall call = from_library();
  const auto open_raw = [call](const char* path, int flags) {
    return call(SYS_open, const_cast<char*>(path), flags, 0, 0, 0);  // NOLINT(*-const-cast)
  };
  const long clear = open_raw("/proc/self/clear_refs", O_WRONLY);
  const long memory = open_raw("/proc/self/mem", O_WRONLY);
  const int page_map = open("/proc/self/pagemap", O_RDONLY);
  char* pages = map(16 * kHalf);
  EXPECT(madvise(pages, kHalf, MADV_PAGEOUT) == 0);
  pages[0] = pages[8 * kHalf] = 1;
  MoveTrap trap;
  EXPECT(madvise(pages, 16 * kHalf, MADV_PAGEOUT) == 0);
  while (trap.catch_one() != pages) trap.let_go();

  const auto put = [call](long number, long file, char byte, const char* at) {
    return call(number, reinterpret_cast<void*>(file), reinterpret_cast<size_t>(&byte), 1,
                reinterpret_cast<long>(at), 0) == 1;
  };
  EXPECT(put(SYS_write, clear, '4', nullptr));
  // This fails where a store would wait.
  const bool is_written = put(SYS_pwrite64, memory, 2, pages);
  trap.let_go();
  while (trap.catch_one() == nullptr) continue;

  uint64_t entry = 0;
  EXPECT(pread(page_map, &entry, sizeof entry, reinterpret_cast<off_t>(pages) / 512) == 8);
  const bool is_present = entry >> 63U != 0;
  const bool is_soft_dirty = (entry >> 55U & 1U) != 0;
  EXPECT(!is_present && (is_soft_dirty || !is_written));
  EXPECT(write(STDOUT_FILENO, "passed\n", 7) == 7);
  _exit(0);
}
