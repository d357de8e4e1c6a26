#include "heap/linux/blocking_userfault.h"

#include <poll.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/uio.h>

#include <filesystem>

#include "os/interrupter.h"

namespace pagelend::pager {
namespace {

using Status = BlockingUserfault::Status;

/// The lowest address that can be mapped, to the highest without five-level page tables.
constexpr Range kAllMappable{BlockingUserfault::kProbed, 0x7ffffffff000};

/// Nothing of the daemon's is mapped here. Lower addresses are refused before the range is looked
/// at.
constexpr uintptr_t kNeverMapped = 0x10000;

Status status_of(int error) {
  switch (error) {
    case EAGAIN:
      return Status::busy;
    case ENOENT:
      return Status::unmapped;
    case ESRCH:
      return Status::dead;
    default:
      return Status::failed;
  }
}

uffdio_range kernel_range(Range range) { return {range.start, range.bytes()}; }

// UFFDIO_CONTINUE does nothing to anonymous memory, but first looks whether an event is on its way,
// and whether the process is there.
Status probe(int userfaultfd,
             Range range = {kAllMappable.start, kAllMappable.start + kOsPageBytes}) {
  uffdio_continue request{.range = kernel_range(range)};
  return ioctl(userfaultfd, UFFDIO_CONTINUE, &request) == 0 ? Status::done : status_of(errno);
}

// Where it may be an image, UFFDIO_CONTINUE would map whatever that holds. This copy cannot be
// made.
Status probe_any(int userfaultfd, Range range) {
  uffdio_copy request{.dst = range.start, .src = kNeverMapped, .len = range.bytes()};
  ioctl(userfaultfd, UFFDIO_COPY, &request);
  return status_of(errno);
}

}  // namespace

bool is_userfaultfd(int fd) {
  std::error_code unknown;
  return std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", fd), unknown) ==
         "anon_inode:[userfaultfd]";
}

bool BlockingUserfault::enable() const {
  uffdio_api api{.api = UFFD_API,
                 .features = UFFD_FEATURE_EVENT_FORK | UFFD_FEATURE_EVENT_REMAP |
                             UFFD_FEATURE_EVENT_UNMAP | UFFD_FEATURE_EVENT_REMOVE |
                             UFFD_FEATURE_THREAD_ID | UFFD_FEATURE_EXACT_ADDRESS |
                             UFFD_FEATURE_PAGEFAULT_FLAG_WP};
  return ioctl(fd(), UFFDIO_API, &api) == 0;
}

// The job can make its userfaultfd block, and before Linux 6.10 only a signal ends that wait.
std::span<uffd_msg> BlockingUserfault::read(std::span<uffd_msg> room) const {
  const iovec all{room.data(), room.size_bytes()};
  ssize_t bytes = preadv2(fd(), &all, 1, -1, RWF_NOWAIT);
  if (bytes < 0 && errno == EOPNOTSUPP) {
    thread_local Interrupter interrupter(1ms);
    interrupter.set_running(true);
    bytes = readv(fd(), &all, 1);
    interrupter.set_running(false);
  }
  return room.first(static_cast<size_t>(std::max<ssize_t>(bytes, 0)) / sizeof(uffd_msg));
}

bool BlockingUserfault::watch_writes(Range range) const {
  uffdio_register request{.range = kernel_range(range), .mode = UFFDIO_REGISTER_MODE_WP};
  return ioctl(fd(), UFFDIO_REGISTER, &request) == 0;
}

bool BlockingUserfault::write_protect(Range range) const {
  uffdio_writeprotect request{.range = kernel_range(range), .mode = UFFDIO_WRITEPROTECT_MODE_WP};
  return ioctl(fd(), UFFDIO_WRITEPROTECT, &request) == 0;
}

bool BlockingUserfault::watch(Range range, uint64_t more_modes) const {
  uffdio_register request{
      .range = kernel_range(range),
      .mode = UFFDIO_REGISTER_MODE_MISSING | UFFDIO_REGISTER_MODE_WP | more_modes};
  return ioctl(fd(), UFFDIO_REGISTER, &request) == 0;
}

void BlockingUserfault::unwatch(Range range) const {
  uffdio_range request = kernel_range(range);
  ioctl(fd(), UFFDIO_UNREGISTER, &request);
}

// The kernel fills within one mapping at a time, and mprotect splits mappings without an event.
template <class Request>
BlockingUserfault::Filled BlockingUserfault::fill_by(Range range, Request request) const {
  Filled filled;
  size_t step = range.bytes();
  for (uintptr_t at = range.start; at < range.end && filled.status == Status::done;) {
    const size_t asked = std::min(step, range.end - at);
    const int64_t done = request(Range{at, at + asked});
    if (done > 0) {
      filled.progress = true;
      for (const uintptr_t end = at + static_cast<size_t>(done); at < end; at += kOsPageBytes) {
        const size_t half = (at - range.start) / kOsPageBytes;
        if (half < 64) filled.halves |= uint64_t{1} << half;
      }
      step = range.bytes();
    } else if (errno == EEXIST) {
      filled.overlap = true;
      at += kOsPageBytes;
    } else if (errno == ENOENT && asked > kOsPageBytes) {
      step = round_up(asked / 2, kOsPageBytes);
    } else {
      filled.status = status_of(errno);
    }
  }
  if (filled.overlap || filled.status == Status::unmapped) wake(range);
  return filled;
}

BlockingUserfault::Filled BlockingUserfault::fill(Range range, const std::byte* bytes,
                                                  bool writable, bool wakes) const {
  return fill_by(range, [&](Range part) {
    uffdio_copy copy{
        .dst = part.start,
        .src = reinterpret_cast<uintptr_t>(bytes + (part.start - range.start)),
        .len = part.bytes(),
        .mode = (writable ? 0 : UFFDIO_COPY_MODE_WP) | (wakes ? 0 : UFFDIO_COPY_MODE_DONTWAKE)};
    ioctl(fd(), UFFDIO_COPY, &copy);
    return copy.copy;
  });
}

BlockingUserfault::Filled BlockingUserfault::map_image(Range range) const {
  /// UFFDIO_CONTINUE_MODE_WP, of Linux 6.3.
  constexpr uint64_t kWriteProtected = 2;
  return fill_by(range, [&](Range part) {
    uffdio_continue request{.range = kernel_range(part),
                            .mode = UFFDIO_CONTINUE_MODE_DONTWAKE | kWriteProtected};
    ioctl(fd(), UFFDIO_CONTINUE, &request);
    return request.mapped;
  });
}

BlockingUserfault::Filled BlockingUserfault::fill_with_zeros(Range range, bool wakes) const {
  alignas(kOsPageBytes) static std::byte zeros[kMaxZeroBytes];
  return fill(range, zeros, true, wakes);
}

Status BlockingUserfault::make_writable(Range range) const {
  uffdio_writeprotect request{.range = kernel_range(range)};
  if (ioctl(fd(), UFFDIO_WRITEPROTECT, &request) == 0) return Status::done;
  const Status status = status_of(errno);
  if (status != Status::unmapped) return status;
  if (range.bytes() == kOsPageBytes) {
    wake(range);
    return status;
  }
  const uintptr_t middle = round_down(range.start + range.bytes() / 2, kOsPageBytes);
  const Status first = make_writable({range.start, middle});
  return first == Status::busy ? first : make_writable({middle, range.end});
}

// UFFDIO_POISON, of Linux 6.6, has the layout of UFFDIO_CONTINUE.
void BlockingUserfault::poison(uintptr_t half) const {
  uffdio_continue request{.range = {half, kOsPageBytes}};
  ioctl(fd(), _IOWR(UFFDIO, 8, uffdio_continue), &request);
}

// A fault that has been read before comes again once its thread is woken.
std::vector<Fd> BlockingUserfault::refuse_faults(const MakeCall& make) const {
  std::vector<Fd> children;
  pollfd readable{.fd = fd(), .events = POLLIN};
  std::array<uffd_msg, 64> room{};
  const bool has_some = poll(&readable, 1, 0) == 1 && readable.revents == POLLIN;
  for (const uffd_msg& message : has_some ? read(room) : std::span<uffd_msg>()) {
    if (message.event == UFFD_EVENT_FORK)
      children.emplace_back(static_cast<int>(message.arg.fork.ufd));
    if (message.event != UFFD_EVENT_PAGEFAULT) continue;
    const uintptr_t half = round_down(message.arg.pagefault.address, kOsPageBytes);
    const bool is_missing = (message.arg.pagefault.flags & UFFD_PAGEFAULT_FLAG_WP) == 0;
    make([*this, half, is_missing] {
      is_missing ? poison(half) : void(make_writable({half, half + kOsPageBytes}));
    });
  }
  wake_all();
  return children;
}

void BlockingUserfault::wake(Range range) const {
  uffdio_range request = kernel_range(range);
  ioctl(fd(), UFFDIO_WAKE, &request);
}

void BlockingUserfault::wake_all() const { wake(kAllMappable); }

bool BlockingUserfault::is_dead() const { return probe(fd()) == Status::dead; }

// The kernel looks for an event before it refuses an empty range, and for that takes no lock.
bool BlockingUserfault::has_event() const { return probe(fd(), {}) == Status::busy; }

Status BlockingUserfault::status_at(Range range) const { return probe_any(fd(), range); }

Status BlockingUserfault::status_of_anonymous(Range range) const { return probe(fd(), range); }

Status BlockingUserfault::status_of_all(Range range) const {
  const Status whole = status_at(range);
  if (whole != Status::unmapped || range.bytes() == kOsPageBytes) return whole;
  const uintptr_t middle = round_down(range.start + range.bytes() / 2, kOsPageBytes);
  const Status first = status_of_all({range.start, middle});
  return first == Status::unmapped || first == Status::busy ? first
                                                            : status_of_all({middle, range.end});
}

}  // namespace pagelend::pager
