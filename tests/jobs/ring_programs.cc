// Programs that make an io_uring ring, each in another way. tests/system/agent/test_pager_rings.py
// runs them, linked to liburing statically and dynamically.

#include <liburing.h>

#include <thread>

#include "ring.h"

using namespace kit;  // NOLINT(google-build-using-namespace)

namespace {

using Run = std::function<int(const io_uring_sqe&)>;

// A guard empties evicted memory or is refused.
void check_guard(const Run& run) {
  char* guarded = filled(kMiB, 1);
  churn();
  const bool installed = run(advice_request(guarded, kMiB, kInstallGuard)) == 0;
  if (installed) EXPECT(run(advice_request(guarded, kMiB, kRemoveGuard)) == 0);
  EXPECT(holds(guarded, kMiB, installed ? 0 : 1));
  EXPECT(!is_job() || run(advice_request(guarded, kMiB, MADV_WIPEONFORK)) != 0);
}

// A read into evicted memory works too.
void check(const Run& run) {
  const int file = make_file("index", kMiB, 4);
  char* buffer = filled(kMiB, 2);
  check_guard(run);
  io_uring_sqe request{.opcode = IORING_OP_READ, .flags = IOSQE_ASYNC, .fd = file, .len = kMiB};
  request.addr = reinterpret_cast<uintptr_t>(buffer);
  EXPECT(run(request) == kMiB && holds(buffer, kMiB, 4));
}

void check(Ring ring) {
  EXPECT(ring.exists());
  check([&](const io_uring_sqe& request) { return ring.run(request); });
}

void check(io_uring& ring) {
  check([&](const io_uring_sqe& request) {
    *io_uring_get_sqe(&ring) = request;
    io_uring_cqe* done = nullptr;
    EXPECT(io_uring_submit(&ring) == 1 && io_uring_wait_cqe(&ring, &done) == 0);
    const int result = done->res;
    io_uring_cqe_seen(&ring, done);
    return result;
  });
}

// Once before the process's first eviction, and once after it.
void twice(const std::function<void()>& body) {
  body();
  body();
}

long unseen(io_uring_params* layout) {
  const auto entries = reinterpret_cast<void*>(1);
  return from_library()(SYS_io_uring_setup, entries, reinterpret_cast<size_t>(layout), 0, 0, 0);
}

}  // namespace

SCENARIO(libc) {
  twice([] { check(Ring()); });
  EXPECT(syscall(SYS_io_uring_setup, 1, nullptr) < 0 && errno == EFAULT);
  EXPECT(syscall(SYS_io_uring_setup, 0, &*std::make_unique<io_uring_params>()) < 0 &&
         errno == EINVAL);
}

SCENARIO(polled_by_the_kernel) {
  twice([] { check(Ring(Ring::through_libc, IORING_SETUP_SQPOLL)); });
}

SCENARIO(enabled_by_its_only_thread) {
  const Ring ring(Ring::through_libc, IORING_SETUP_R_DISABLED | IORING_SETUP_SINGLE_ISSUER);
  std::jthread([&] {
    EXPECT(syscall(SYS_io_uring_register, ring.fd(), IORING_REGISTER_ENABLE_RINGS, 0, 0) == 0);
    check(ring);
  }).join();
}

SCENARIO(inherited) {
  const Ring ring;
  in_child([&] { check(ring); });
}

SCENARIO(library) {
  twice([] {
    constexpr unsigned kFlags = IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN;
    io_uring ring{};
    EXPECT(io_uring_queue_init(4, &ring, kFlags) == 0 && ring.flags == kFlags);
    EXPECT(io_uring_register_ring_fd(&ring) == 1);
    check(ring);
    io_uring_queue_exit(&ring);
  });
}

SCENARIO(library_setup) {
  twice([] { check(Ring([](io_uring_params* layout) { return io_uring_setup(1, layout); })); });
}

// As a plug-in of the statically linked program would, with a liburing that nobody else sees.
SCENARIO(library_loaded_later) {
  EXPECT(dlopen("liburing.so.2", RTLD_NOW | RTLD_LOCAL) != nullptr);
  void* found = dlsym(RTLD_DEFAULT, "io_uring_queue_init");
  if (found == nullptr) found = dlsym(dlopen("liburing.so.2", RTLD_NOW), "io_uring_queue_init");
  twice([&] {
    io_uring ring{};
    EXPECT(reinterpret_cast<decltype(&io_uring_queue_init)>(found)(4, &ring, 0) == 0);
    check(ring);
  });
}

SCENARIO(made_during_the_first_eviction) {
  const auto make_rings = [](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      io_uring ring{};
      if (io_uring_queue_init(1, &ring, 0) == 0) io_uring_queue_exit(&ring);
    }
  };
  const Ring ring;
  const std::jthread makers[] = {std::jthread(make_rings), std::jthread(make_rings)};
  check(ring);
}

SCENARIO(unseen_before_eviction) {
  const Ring ring(unseen);
  ring.exists() ? check(ring) : EXPECT(ring.fd() == -ENOSYS);
  churn();
}

SCENARIO(unseen_after_eviction) {
  churn();
  unseen_before_eviction();
}

SCENARIO(unseen_without_descriptor) {
  const Ring ring(unseen);
  EXPECT(ring.exists() != is_job());
  close(ring.fd());
  churn();
}

namespace {

// A ring in the program's own memory that has no descriptor, which /proc shows nowhere.
class HiddenRing {
 public:
  explicit HiddenRing(unsigned flags)
      : layout_{.flags = flags | kInOwnMemory | kWithoutDescriptor} {
    // Debian 12's headers have other names for the two fields `user_addr`.
    std::memcpy(reinterpret_cast<char*>(&layout_.sq_off + 1) - 8, &request_, 8);
    std::memcpy(reinterpret_cast<char*>(&layout_.cq_off + 1) - 8, &queues_, 8);
    index_ = unseen(&layout_);
    EXPECT(index_ >= 0 || index_ == -ENOSYS);
  }

  bool exists() const { return index_ >= 0; }

  int run(const io_uring_sqe& request) {
    if (index_ < 0) return -ENOSYS;
    std::memcpy(request_, &request, sizeof request);
    const uint32_t done = word(layout_.cq_off.head);
    ++word(layout_.sq_off.tail);
    const unsigned flags = IORING_ENTER_REGISTERED_RING | IORING_ENTER_SQ_WAKEUP;
    const bool is_polled = (layout_.flags & IORING_SETUP_SQPOLL) != 0;
    if (syscall(SYS_io_uring_enter, index_, 1, 0, flags, nullptr, 0) < 0 && !is_polled) {
      return -errno;
    }
    while (word(layout_.cq_off.tail) == done) usleep(100);
    ++word(layout_.cq_off.head);
    return reinterpret_cast<io_uring_cqe*>(queues_ + layout_.cq_off.cqes)[done % 2].res;
  }

 private:
  static constexpr unsigned kInOwnMemory = 1U << 14U;
  static constexpr unsigned kWithoutDescriptor = 1U << 15U;

  std::atomic_ref<uint32_t> word(uint32_t at) const {
    return std::atomic_ref(*reinterpret_cast<uint32_t*>(queues_ + at));
  }

  char* queues_ = filled(kHalf, 0);
  char* request_ = filled(kHalf, 0);
  io_uring_params layout_;
  long index_;
};

}  // namespace

SCENARIO(unseen_anywhere) {
  HiddenRing ring(0);
  check_guard([&](const io_uring_sqe& request) { return ring.run(request); });
}

SCENARIO(unseen_anywhere_and_polled) {
  HiddenRing ring(IORING_SETUP_SQPOLL);
  check_guard([&](const io_uring_sqe& request) { return ring.run(request); });
}

// Nothing shows what such a ring has been told to do later, so a job must never have one.
SCENARIO(unseen_from_the_start) { EXPECT(HiddenRing(0).exists() != is_job()); }

// It leaves its ring to the job that it starts.
SCENARIO(unseen_bequeathed) {
  EXPECT(dup(Ring().fd()) >= 0);
  execl("/bin/sh", "sh", "-c", std::getenv("HEIR"), nullptr);
}

// The process that OUTSIDER names has a ring as its descriptor 3, and a file as its descriptor 0.
SCENARIO(unseen_from_outside) {
  churn();
  const long outsider = syscall(SYS_pidfd_open, std::stoi(std::getenv("OUTSIDER")), 0);
  EXPECT(syscall(SYS_pidfd_getfd, outsider, 0, 0) >= 0);
  const long raw = from_library()(SYS_pidfd_getfd, reinterpret_cast<void*>(outsider), 3, 0, 0, 0);
  EXPECT((raw < 0) == is_job() && (syscall(SYS_pidfd_getfd, outsider, 3, 0) < 0) == is_job());
}

SCENARIO(unseen_outsider) {
  EXPECT(Ring().fd() == 3 && write(STDOUT_FILENO, "\n", 1) == 1);
  std::ignore = getchar();
}

int main(int count, char** arguments) { return run_scenario(count, arguments); }
