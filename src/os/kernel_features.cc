#include "os/kernel_features.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <iterator>
#include <string_view>

#include "abi/userfaultfd.h"
#include "os/fd.h"

namespace pagelend::kernel {
namespace {

// The requests below are all invalid. A kernel that knows one fails it in another way.
bool fails_with(int error, long result) { return result < 0 && errno == error; }

bool lacks_call(long number) { return fails_with(ENOSYS, syscall(number, -1, -1, -1)); }

bool lacks_fault_device() {
  std::ifstream drivers("/proc/misc");
  const std::istream_iterator<std::string> first(drivers);
  const std::istream_iterator<std::string> end;
  return first != end && std::find(first, end, "userfaultfd") == end;
}

bool is_taken_for_old() {
  const char* setting = std::getenv("PAGELEND_OLD_KERNEL");
  return setting != nullptr && std::string_view(setting) == "1";
}

/// A userfaultfd that watches nothing. It has no features if it could not be had.
struct Trial {
  Trial() {
    constexpr int kFlags = O_CLOEXEC | UFFD_USER_MODE_ONLY;
    faults = Fd(static_cast<int>(syscall(SYS_userfaultfd, kFlags)));
    if (!faults) {
      const Fd device(open("/dev/userfaultfd", O_RDWR | O_CLOEXEC));
      faults = Fd(ioctl(device.get(), USERFAULTFD_IOC_NEW, kFlags));
    }
    uffdio_api api{.api = UFFD_API};
    if (ioctl(faults.get(), UFFDIO_API, &api) == 0) features = api.features;
  }

  bool lacks(uint64_t wanted) const { return features != 0 && (features & wanted) != wanted; }
  bool knows(unsigned long request, void* argument = nullptr) const {
    return features == 0 || !fails_with(EINVAL, ioctl(faults.get(), request, argument));
  }

  Fd faults;
  uint64_t features = 0;
};

// The agent takes a page that the kernel has freed for one to which nothing refers. Before Linux
// 5.18 that need not be so.
bool frees_pages_in_use() {
  const size_t bytes = sysconf(_SC_PAGESIZE);
  void* page = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (page == MAP_FAILED) return false;
  std::array<int, 2> ends{-1, -1};
  const bool has_pipe = pipe2(ends.data(), O_CLOEXEC) == 0;
  const Fd out(ends[0]);
  const Fd in(ends[1]);
  volatile char& first = *static_cast<char*>(page);
  first = 1;
  const iovec held{page, 1};
  const bool is_freed = has_pipe && vmsplice(in.get(), &held, 1, 0) == 1 &&
                        madvise(page, bytes, MADV_FREE) == 0 &&
                        madvise(page, bytes, MADV_PAGEOUT) == 0 && first == 0;
  munmap(page, bytes);
  return is_freed;
}

bool lacks_file(const char* path) { return fails_with(ENOENT, access(path, F_OK)); }

const char* lacks_for_any_job() {
  if (lacks_call(SYS_pidfd_open)) return "pidfd_open";
  if (lacks_call(SYS_pidfd_getfd)) return "pidfd_getfd";
  return lacks_call(SYS_close_range) ? "close_range" : nullptr;
}

}  // namespace

const char* lacks_for_agent(bool may_be_old) {
  if (const char* feature = lacks_for_any_job()) return feature;
  if (lacks_fault_device()) return "/dev/userfaultfd";
  if (!may_be_old && !is_taken_for_old()) {
    if (!has_moves()) return "UFFDIO_MOVE";
    if (!maps_write_protected()) return "UFFDIO_CONTINUE_MODE_WP";
    return has_peer_pidfd() ? nullptr : "SO_PEERPIDFD";
  }
  const Trial trial;
  if (trial.lacks(UFFD_FEATURE_PAGEFAULT_FLAG_WP)) return "UFFDIO_WRITEPROTECT";
  if (trial.lacks(UFFD_FEATURE_EXACT_ADDRESS)) return "UFFD_FEATURE_EXACT_ADDRESS";
  if (has_moves()) return nullptr;
  if (lacks_call(SYS_mbind)) return "both UFFDIO_MOVE and mbind";
  return frees_pages_in_use() ? "a MADV_FREE that spares pages in use" : nullptr;
}

bool has_moves() {
  static const bool has = !is_taken_for_old() && Trial().knows(agent::kMoveIoctl);
  return has;
}

bool has_poison() {
  static const bool has = !is_taken_for_old() && Trial().knows(agent::kPoisonIoctl);
  return has;
}

bool has_peer_pidfd() {
  static const bool has = [] {
    const Fd alone(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
    socklen_t bytes = 0;
    return !is_taken_for_old() && !fails_with(ENOPROTOOPT, getsockopt(alone.get(), SOL_SOCKET,
                                                                      kPeerPidfd, nullptr, &bytes));
  }();
  return has;
}

bool maps_write_protected() {
  static const bool has = [] {
    uffdio_continue nowhere{.range = {1U << 20U, 1U << 20U}, .mode = agent::kMapWriteProtected};
    return !is_taken_for_old() && Trial().knows(UFFDIO_CONTINUE, &nowhere);
  }();
  return has;
}

bool has_images() {
  static const bool has =
      !Trial().lacks(UFFD_FEATURE_MINOR_SHMEM | UFFD_FEATURE_WP_HUGETLBFS_SHMEM);
  return has;
}

std::vector<const char*> lacks_for_speed() {
  std::vector<const char*> lacking;
  if (!has_moves()) lacking.push_back("UFFDIO_MOVE");
  if (!has_poison()) lacking.push_back("UFFDIO_POISON");
  if (!has_peer_pidfd()) lacking.push_back("SO_PEERPIDFD");
  if (!maps_write_protected()) lacking.push_back("UFFDIO_CONTINUE_MODE_WP");
  if (!has_images()) lacking.push_back("UFFD_FEATURE_WP_HUGETLBFS_SHMEM");
  return lacking;
}

const char* lacks_for_swap() {
  if (const char* feature = lacks_for_any_job()) return feature;
  if (lacks_call(SYS_fsopen)) return "fsopen";
  return lacks_file("/proc/swaps") ? "CONFIG_SWAP" : lacks_for_mount();
}

const char* lacks_for_mount() { return lacks_file("/dev/fuse") ? "/dev/fuse" : nullptr; }

const char* advice_without_agent() {
  return lacks_for_swap() == nullptr
             ? "upgrade to Linux 6.8 or later, or turn kernel swap on (pagelend swap on, or "
               "pagelend-swap.service)"
             : "upgrade to Linux 6.8 or later. Until then, the node can only lend and serve mounts";
}

std::string refusal_without(const char* feature) {
  return std::string("this kernel cannot page the job, since it lacks ") + feature + ": " +
         advice_without_agent();
}

}  // namespace pagelend::kernel
