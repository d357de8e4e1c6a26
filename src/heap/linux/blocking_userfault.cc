#include "heap/linux/blocking_userfault.h"

#include <poll.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/uio.h>

#include <filesystem>

#include "abi/userfaultfd.h"
#include "os/interrupter.h"
#include "os/kernel_features.h"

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
Status probe(int userfaultfd, Range range) {
  uffdio_continue request{.range = kernel_range(range)};
  return ioctl(userfaultfd, UFFDIO_CONTINUE, &request) == 0 ? Status::done : status_of(errno);
}

bool register_with(int userfaultfd, Range range, uint64_t modes) {
  uffdio_register request{.range = kernel_range(range), .mode = modes};
  return ioctl(userfaultfd, UFFDIO_REGISTER, &request) == 0;
}

bool call_on_range(int userfaultfd, unsigned long number, Range range) {
  uffdio_range request = kernel_range(range);
  return ioctl(userfaultfd, number, &request) == 0;
}

uintptr_t middle_of(Range range) {
  return round_down(range.start + range.bytes() / 2, kOsPageBytes);
}

}  // namespace

bool is_userfaultfd(int fd) {
  std::error_code unknown;
  return std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", fd), unknown) ==
         "anon_inode:[userfaultfd]";
}

// Without moves the agent stages by mremap, which must not wait for the node: see job::Remapping.
bool BlockingUserfault::enable() const {
  const uint64_t remaps = kernel::has_moves() ? UFFD_FEATURE_EVENT_REMAP : 0;
  uffdio_api api{.api = UFFD_API,
                 .features = UFFD_FEATURE_EVENT_FORK | remaps | UFFD_FEATURE_EVENT_UNMAP |
                             UFFD_FEATURE_EVENT_REMOVE | UFFD_FEATURE_THREAD_ID |
                             UFFD_FEATURE_EXACT_ADDRESS | UFFD_FEATURE_PAGEFAULT_FLAG_WP};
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

BlockingUserfault BlockingUserfault::for_shard() const {
  BlockingUserfault copy = *this;
  copy.who_ = UserfaultGate::Who::shard;
  return copy;
}

std::span<const BlockingUserfault> BlockingUserfault::open_lanes() const {
  return stripes().lanes != 0 ? lanes() : std::span<const BlockingUserfault>();
}

std::vector<int> BlockingUserfault::descriptors() const {
  std::vector<int> all{fd()};
  std::ranges::transform(open_lanes(), std::back_inserter(all), &BlockingUserfault::fd);
  return all;
}

const BlockingUserfault& BlockingUserfault::watcher_of(uintptr_t address) const {
  const job::Stripes all = stripes();
  return all.cover(address) ? lanes()[all.lane_of(address)] : *this;
}

Range BlockingUserfault::first_piece(Range range) const {
  const job::Stripes all = stripes();
  if (all.lanes == 0 || range.start >= job::kArena.end) return range;
  if (!all.cover(range.start)) return range.within({0, job::kArena.start});
  return range.within(all.lanes == 1 ? job::kArena : all.stripe_of(range.start));
}

template <class Visit>
bool BlockingUserfault::all_pieces(Range range, Visit visit) const {
  for (Range piece; !range.empty(); range.start = piece.end) {
    piece = first_piece(range);
    if (!visit(piece)) return false;
  }
  return true;
}

Status BlockingUserfault::call(uintptr_t address, unsigned long number, void* request) const {
  const BlockingUserfault& watcher = watcher_of(address);
  if (!watcher.gate().begin_call(who_)) return status_of(errno = EAGAIN);
  const int result = ioctl(watcher.fd(), number, request);
  watcher.gate().end_call();
  return result == 0 ? Status::done : status_of(errno);
}

// Memory that is not paged yet may have another of our watchers: the main one from before there
// were lanes, or that of the mapping which it has grown from. Only that one can register it again.
bool BlockingUserfault::watch_piece(Range piece, uint64_t modes) const {
  const int own = watcher_of(piece.start).fd();
  if (register_with(own, piece, modes)) return true;
  if (errno != EBUSY || stripes().lanes == 0) return false;
  const auto lets_go = [&](const BlockingUserfault& other) {
    return register_with(other.fd(), piece, modes) &&
           call_on_range(other.fd(), UFFDIO_UNREGISTER, piece);
  };
  if (lets_go(*this) || std::ranges::any_of(lanes(), lets_go))
    return register_with(own, piece, modes);
  return piece.bytes() > kOsPageBytes && watch_piece({piece.start, middle_of(piece)}, modes) &&
         watch_piece({middle_of(piece), piece.end}, modes);
}

bool BlockingUserfault::watch_writes(Range range) const {
  return all_pieces(range,
                    [&](Range piece) { return watch_piece(piece, UFFDIO_REGISTER_MODE_WP); });
}

bool BlockingUserfault::write_protect(Range range) const {
  return all_pieces(range, [&](Range piece) {
    uffdio_writeprotect request{.range = kernel_range(piece), .mode = UFFDIO_WRITEPROTECT_MODE_WP};
    return call(piece.start, UFFDIO_WRITEPROTECT, &request) == Status::done;
  });
}

bool BlockingUserfault::watch(Range range, uint64_t more_modes) const {
  const uint64_t modes = UFFDIO_REGISTER_MODE_MISSING | UFFDIO_REGISTER_MODE_WP | more_modes;
  return all_pieces(range, [&](Range piece) { return watch_piece(piece, modes); });
}

// It may be from before there were lanes.
void BlockingUserfault::unwatch(Range range) const {
  all_pieces(range, [&](Range piece) {
    if (!call_on_range(watcher_of(piece.start).fd(), UFFDIO_UNREGISTER, piece))
      call_on_range(fd(), UFFDIO_UNREGISTER, piece);
    return true;
  });
}

// The kernel fills within one mapping at a time, and mprotect splits mappings without an event.
template <class Request>
BlockingUserfault::Filled BlockingUserfault::fill_by(Range range, Request request) const {
  Filled filled;
  size_t step = range.bytes();
  for (uintptr_t at = range.start; at < range.end && filled.status == Status::done;) {
    const size_t asked = std::min(step, first_piece({at, range.end}).bytes());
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
    call(part.start, UFFDIO_COPY, &copy);
    return copy.copy;
  });
}

// Where that takes two steps, no writable mapping gets an image. The protection then only guards
// against a raw mprotect that no search has found.
BlockingUserfault::Filled BlockingUserfault::map_image(Range range) const {
  const uint64_t protects = kernel::maps_write_protected() ? agent::kMapWriteProtected : 0;
  return fill_by(range, [&](Range part) {
    uffdio_continue request{.range = kernel_range(part),
                            .mode = UFFDIO_CONTINUE_MODE_DONTWAKE | protects};
    call(part.start, UFFDIO_CONTINUE, &request);
    if (protects == 0 && request.mapped > 0) {
      uffdio_writeprotect protect{.range = {part.start, static_cast<size_t>(request.mapped)},
                                  .mode = UFFDIO_WRITEPROTECT_MODE_WP};
      call(part.start, UFFDIO_WRITEPROTECT, &protect);
    }
    return request.mapped;
  });
}

BlockingUserfault::Filled BlockingUserfault::fill_with_zeros(Range range, bool wakes) const {
  alignas(kOsPageBytes) static std::byte zeros[kMaxZeroBytes];
  return fill(range, zeros, true, wakes);
}

Status BlockingUserfault::make_writable(Range range) const {
  Status status = Status::done;
  all_pieces(range,
             [&](Range piece) { return (status = make_piece_writable(piece)) != Status::busy; });
  return status;
}

Status BlockingUserfault::make_piece_writable(Range piece) const {
  uffdio_writeprotect request{.range = kernel_range(piece)};
  const Status status = call(piece.start, UFFDIO_WRITEPROTECT, &request);
  if (status != Status::unmapped) return status;
  if (piece.bytes() == kOsPageBytes) {
    wake(piece);
    return status;
  }
  const Status first = make_piece_writable({piece.start, middle_of(piece)});
  return first == Status::busy ? first : make_piece_writable({middle_of(piece), piece.end});
}

// Without it, whoever waits for the page does so until it is killed.
void BlockingUserfault::poison(uintptr_t half) const {
  uffdio_continue request{.range = {half, kOsPageBytes}};
  if (kernel::has_poison()) ioctl(fd(), agent::kPoisonIoctl, &request);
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
      uffdio_writeprotect writable{.range = {half, kOsPageBytes}};
      is_missing ? poison(half) : void(ioctl(fd(), UFFDIO_WRITEPROTECT, &writable));
    });
  }
  for (const BlockingUserfault& lane : lanes())
    std::ranges::move(lane.refuse_faults(make), std::back_inserter(children));
  wake_all();
  return children;
}

void BlockingUserfault::wake(Range range) const {
  call_on_range(watcher_of(range.start).fd(), UFFDIO_WAKE, range);
  if (first_piece(range) == range) return;
  for (const BlockingUserfault& lane : lanes()) lane.wake(range);
  if (stripes().cover(range.start)) call_on_range(fd(), UFFDIO_WAKE, range);
}

void BlockingUserfault::wake_all() const { wake(kAllMappable); }

bool has_dead_memory(int userfaultfd) {
  return probe(userfaultfd, {kAllMappable.start, kAllMappable.start + kOsPageBytes}) ==
         Status::dead;
}

// The kernel looks for an event before it refuses an empty range, and for that takes no lock. A
// reader closes the gate before the kernel forgets the event, so the gate is asked second.
bool BlockingUserfault::has_event() const {
  return probe(fd(), {}) == Status::busy || gate().may_hide_event() ||
         std::ranges::any_of(open_lanes(), &BlockingUserfault::has_event);
}

// Where it may be an image, UFFDIO_CONTINUE would map whatever that holds. This copy cannot be
// made.
Status BlockingUserfault::status_at(Range range) const {
  uffdio_copy request{.dst = range.start, .src = kNeverMapped, .len = range.bytes()};
  return call(range.start, UFFDIO_COPY, &request);
}

Status BlockingUserfault::status_of_anonymous(Range range) const {
  uffdio_continue request{.range = kernel_range(range)};
  return call(range.start, UFFDIO_CONTINUE, &request);
}

Status BlockingUserfault::status_of_all(Range range) const {
  Status status = Status::done;
  all_pieces(range, [&](Range piece) {
    status = status_of_piece(piece);
    return status != Status::unmapped && status != Status::busy;
  });
  return status;
}

Status BlockingUserfault::status_of_piece(Range piece) const {
  const Status whole = status_at(piece);
  if (whole != Status::unmapped || piece.bytes() == kOsPageBytes) return whole;
  const Status first = status_of_piece({piece.start, middle_of(piece)});
  return first == Status::unmapped || first == Status::busy
             ? first
             : status_of_piece({middle_of(piece), piece.end});
}

}  // namespace pagelend::pager
