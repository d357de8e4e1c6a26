#include "agent/files/index_reads.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <algorithm>
#include <climits>
#include <utility>

#include "agent/files/named_indexes.h"
#include "agent/files/one_read.h"
#include "agent/files/opened_files.h"
#include "agent/files/positions.h"
#include "agent/files/raw_reads.h"
#include "agent/files/read_counts.h"
#include "agent/hooks/grant.h"
#include "agent/hooks/libc.h"

namespace pagelend::agent {
namespace {

/// A file among those that the process has opened for writing. After some thousands, a new one may
/// take an old one's place.
class Written {
 public:
  explicit Written(const struct stat& file) : hash_(mixed(mixed(1, file.st_dev), file.st_ino)) {}
  explicit operator bool() const {
    return std::ranges::any_of(places(), [this](const auto& place) { return place == tag(); });
  }
  void note() const {
    for (std::atomic<uint32_t>& place : places()) {
      if (uint32_t had = 0; place.compare_exchange_strong(had, tag()) || had == tag()) return;
    }
    places()[tag() / 2 % places().size()] = tag();
  }

 private:
  uint32_t tag() const { return hash_ >> 32U | 1U; }
  std::span<std::atomic<uint32_t>> places() const {
    static constinit std::atomic<uint32_t> all[512][16]{};
    return all[hash_ % std::size(all)];
  }

  uint64_t hash_;
};

constinit std::atomic<int> highest_examined = 0;
constinit std::atomic<bool> has_borrowers = false;

// Sites do not show which descriptors are opened and closed.
bool may_serve(int fd) {
  return process != nullptr && !is_at_sites && static_cast<size_t>(fd) < known.size() &&
         may_open_files();
}

void forget_plain_file(int fd) {
  if (may_serve(fd) && known[fd] == Known::plain) known[fd] = Known::nothing;
}

// Only local file systems take the flag. A miss makes the kernel read that place, so the places
// differ each time. A quick disk can answer before the call
// returns, which only the count of blocks shows.
bool is_in_page_cache(int fd, off_t size) {
  constexpr int kProbes = 16;
  timespec now{};
  sys(SYS_clock_gettime, CLOCK_MONOTONIC, &now);
  const auto blocks_read = [] {
    rusage used{};
    sys(SYS_getrusage, RUSAGE_THREAD, &used);
    return used.ru_inblock;
  };
  const long before = blocks_read();
  const off_t stride = std::max<off_t>(size / kProbes, kOsPageBytes);
  for (off_t at = now.tv_nsec * 4099 % std::min(stride, size); at < size; at += stride) {
    char byte = 0;
    const iovec one{&byte, 1};
    if (sys(SYS_preadv2, fd, &one, 1, at, 0, RWF_NOWAIT) != 1 || blocks_read() != before)
      return false;
  }
  return true;
}

/// Whether it has turned out to be an index.
bool find_index(Opening& opening, bool is_in_open, HandlersWait& waiter) {
  using enum reads::Client::Status;
  ReadLane lane(0, 0, waiter, is_in_open);
  const auto status = opening.open_at_node(lane, waiter);
  const reads::Client* client = status == refused ? lane.client() : nullptr;
  // The node has not been asked about a file that is changing, so that answer is another file's.
  const bool is_node_full =
      client != nullptr && client->met_limit() && cached_version(opening.fd) == opening.version;
  if (status != lost && !is_node_full) return status == ok;
  if (status == lost) ReadLane::note_loss();
  const auto look = [&] {
    opening.fingerprint = lane.seal_check().fingerprint_beside(opening.fd, opening.version.file);
  };
  lane.with_descriptors(look, opening.fd);
  opening.seal = reads::tag_of(opening.fingerprint);
  if (opening.seal == 0 && (opening.is_doubted || !is_named_index(opening.fd))) return false;
  if (opening.seal == 0) outlast_tick(opening.version);
  opening.handle = is_node_full ? 0 : kNoHandleYet;
  return true;
}

bool open_index(int fd, const struct stat& file, bool is_in_open, HandlersWait& waiter) {
  const long flags = sys(SYS_fcntl, fd, F_GETFL);
  if ((flags & (O_ACCMODE | O_PATH)) != O_RDONLY || !is_named_or_sealed(fd) || !has_own_streams())
    return false;
  if (may_have_server(file.st_dev)) waiter.waits();
  forget_opening(fd);
  Opening opening{.fd = fd, .version = Version::of(file), .is_direct = (flags & O_DIRECT) != 0};
  if (find_index(opening, is_in_open, waiter)) {
    start_counting_reads(is_in_open);
    opening.is_cached = is_in_page_cache(fd, file.st_size);
    if (keep_opening(opening)) return true;
  }
  ReadLane::close(opening.handle);
  static constinit std::atomic<bool> has_noted = false;
  if (is_in_open && may_have_server(file.st_dev) && is_named_index(fd) && !has_noted.exchange(true))
    note("a named file was read as a plain one, since a change could pass unseen: seal it");
  return false;
}

void examine(int fd, const struct stat& file, bool is_in_open) {
  for (int seen = highest_examined;
       seen < fd && !highest_examined.compare_exchange_weak(seen, fd);) {
  }
  known[fd] = Known::plain;
  if (!S_ISREG(file.st_mode) || file.st_size == 0 || Written(file)) return;
  {
    HandlersWait waiter;
    if (waiter.on_own_stack([&] { return open_index(fd, file, is_in_open, waiter); }) == 0)
      return known[fd].store(Known::plain);
  }
  check_before_raw_reads(fd);
}

[[gnu::noinline]] void examine(int fd) {
  struct stat file{};
  look_at(fd, AT_STATX_DONT_SYNC, file);
  examine(fd, file, false);
}

// For a descriptor of which the agent can keep no opening.
void refuse_index(int fd, const char* why) {
  if (may_be_index(fd)) end_job_about(fd, why);
}

/// Moves the position as the kernel's read would, and gives where it was. A program that takes no
/// turns may move it between the look and the step, and near the end the step is then wrong.
long take_position(const Opening& opening, size_t& bytes) {
  const auto size = static_cast<long>(opening.version.file.size);
  const auto step_from = [=](long start) {
    return std::min(size - start, static_cast<long>(bytes));
  };
  {
    const PositionHeld held(opening.version.file.inode);
    const long seen = sys(SYS_lseek, opening.fd, 0, SEEK_CUR);
    if (failed(seen) || seen >= size) return seen;
    const long step = step_from(seen);
    const long end = sys(SYS_lseek, opening.fd, step, SEEK_CUR);
    if (failed(end)) return end;
    if (step_from(end - step) == step) return end - static_cast<long>(bytes = step);
  }
  // Another thread may have put another file on that number.
  const std::optional<Version> now = cached_version(opening.fd);
  if (!now || !may_be_same_file(opening.fd, opening.version, *now)) return -EBADF;
  end_job_about(opening.fd,
                " had its position moved in the middle of a read, by a program without the agent "
                "that shares its descriptor");
}

/// Zero where the kernel might refuse the read.
size_t bytes_of(std::span<const iovec> parts, off_t offset, bool is_direct) {
  if (parts.empty() || parts.size() > IOV_MAX || offset < 0 ||
      !is_readable(&parts.front().iov_len) || !is_readable(&parts.back().iov_len)) {
    return 0;
  }
  size_t bytes = 0;
  auto bits = static_cast<uintptr_t>(offset);
  for (const iovec& part : parts) {
    if (part.iov_len > SSIZE_MAX) return 0;
    bytes = std::min(bytes + part.iov_len, kMaxReadBytes);
    bits |= part.iov_len | reinterpret_cast<uintptr_t>(part.iov_base);
  }
  return is_direct && bits % kOsPageBytes != 0 ? 0 : bytes;
}

std::optional<long> serve(int fd, std::span<const iovec> parts, std::optional<off_t> offset,
                          int flags, const std::optional<Version>& now, HandlersWait& waiter) {
  if (!has_own_streams() || !now) return std::nullopt;
  const std::optional<Opening> opening = find_opening(fd);
  if (!opening || !may_be_same_file(fd, opening->version, *now)) {
    known[fd] = Known::nothing;
    return std::nullopt;
  }
  const bool is_direct = opening->is_direct;
  size_t bytes =
      bytes_of(parts, offset.value_or(is_direct ? sys(SYS_lseek, fd, 0, SEEK_CUR) : 0), is_direct);
  // Only the kernel knows which flags and alignments it takes.
  if (flags != 0 || (bytes == 0 && is_direct && offset.value_or(0) >= 0)) {
    waiter.may_wait();
    const long got =
        sys(SYS_preadv2, fd, parts.data(), parts.size(), offset.value_or(-1), 0, flags);
    const long end = offset ? *offset + got : sys(SYS_lseek, fd, 0, SEEK_CUR);
    if (got > 0 && end >= got) OneRead(*opening, *now, waiter).check_file(end - got, end);
    return got;
  }
  if (bytes == 0) return std::nullopt;
  const long start = offset ? *offset : take_position(*opening, bytes);
  if (failed(start)) return start;
  const long count = OneRead(*opening, *now, waiter).read(parts, bytes, start);
  // Only a bad buffer or the file's own error leaves any.
  const long unread =
      std::min(static_cast<long>(now->file.size) - start, static_cast<long>(bytes)) -
      std::max(count, 0L);
  if (!offset && unread > 0 && count != -EBADF) sys(SYS_lseek, fd, -unread, SEEK_CUR);
  return count;
}

void be_cancellation_point() {
  static constinit Found<ssize_t(int, void*, size_t), find_in_libc> libc_read("read");
  const int before = errno;
  libc_read.get()(-1, nullptr, 0);
  errno = before;
}

}  // namespace

[[gnu::noinline]] bool may_be_index(int fd) {
  struct stat file{};
  return (sys(SYS_fcntl, fd, F_GETFL) & (O_ACCMODE | O_PATH)) == O_RDONLY &&
         look_at(fd, AT_STATX_DONT_SYNC, file) && S_ISREG(file.st_mode) && file.st_size > 0 &&
         !Written(file) &&
         HandlersWait().on_own_stack([fd] { return is_named_or_sealed(fd); }) != 0;
}

void look_for_index(int fd, const struct stat& file) {
  if (may_serve(fd) && !borrows_memory()) examine(fd, file, true);
}

void note_writer(int fd) {
  struct stat file{};
  if (!look_at(fd, AT_STATX_DONT_SYNC, file)) return;
  // A file that grows has no good seal.
  if (file.st_size > 0 || is_named_index(fd)) Written(file).note();
  if (!has_open_indexes()) return;
  HandlersWait waiter;
  if (has_own_streams()) forget_openings_of(Version::of(file));
}

// The node closes the file on another thread, and does not say when.
void before_write_lease(int fd) {
  constexpr timespec kPause{.tv_nsec = 1'000'000};
  if (!may_serve(fd) || known[fd] != Known::index) return;
  note_writer(fd);
  for (int left = reads::kSilenceSeconds * 1000;
       left > 0 && sys(SYS_fcntl, fd, F_SETLEASE, F_WRLCK) == -EAGAIN; --left) {
    sys(SYS_nanosleep, &kPause, nullptr);
  }
}

void forget_index(int fd) {
  if (!may_serve(fd)) return;
  if (known[fd] == Known::plain) return known[fd].store(Known::nothing);
  check_after_raw_reads(fd);
  if (known[fd] == Known::nothing) return;
  HandlersWait waiter;
  if (has_own_streams()) forget_opening(fd);
}

int as_new(int fd) {
  forget_plain_file(fd);
  examine_for_raw_reads(fd);
  return fd;
}

void forget_plain_files(unsigned first, unsigned last) {
  last = std::min<unsigned>(last, highest_examined);
  for (unsigned fd = first; fd <= last; ++fd) {
    if (known[fd] == Known::index && may_serve(static_cast<int>(fd)) && !borrows_memory())
      check_after_raw_reads(static_cast<int>(fd));
    forget_plain_file(static_cast<int>(fd));
  }
}

std::optional<Version> opened_version(int fd) {
  if (!may_serve(fd) || known[fd] != Known::index) return std::nullopt;
  const HandlersWait waiter;
  const std::optional<Opening> opening = has_own_streams() ? find_opening(fd) : std::nullopt;
  return opening ? std::optional(opening->version) : std::nullopt;
}

void before_borrower() { has_borrowers = true; }

// A child that shares this memory has other files under the same numbers, so it must neither
// believe nor change what is known of those.
bool is_index(int fd) {
  if (process != nullptr && std::cmp_greater_equal(fd, known.size()))
    refuse_index(fd, " is an index, and cannot be checked on a descriptor over 65,535");
  if (!may_serve(fd) || (known[fd] == Known::plain && !has_borrowers)) return false;
  if (borrows_memory()) {
    refuse_index(fd, " is an index, and cannot be checked in a child of vfork or CLONE_VM");
    return false;
  }
  if (known[fd] == Known::nothing) examine(fd);
  return known[fd] == Known::index;
}

template <class Step>
void IndexCopy::take(Step step) {
  const std::optional<Version> now = cached_version(fd_);
  HandlersWait waiter;
  waiter.on_own_stack([&] {
    const std::optional<Opening> opening = has_own_streams() ? find_opening(fd_) : std::nullopt;
    if (now && opening && may_be_same_file(fd_, opening->version, *now))
      step(OneRead(*opening, *now, waiter));
    return 0;
  });
  was_interrupted_ |= waiter.holds_up_a_handler();
}

void IndexCopy::check_part(uint64_t offset, size_t bytes) {
  take([=](OneRead read) { read.check_file(offset, offset + bytes); });
}

long IndexCopy::read_part(uint64_t offset, std::span<std::byte> buffer) {
  const iovec whole{buffer.data(), buffer.size()};
  long count = -EBADF;
  take([&](OneRead read) { count = read.read({&whole, 1}, buffer.size(), offset); });
  return count;
}

bool is_index_of_silent_node(int fd) {
  if (!is_index(fd)) return false;
  HandlersWait waiter;
  return waiter.on_own_stack([&waiter] {
    if (!has_own_streams()) return false;
    ReadLane lane(0, 0, waiter);
    reads::Client* client = lane.client();
    std::byte none{};
    if (client != nullptr &&
        client->read(0, 0, {&none, 1}, 0, &waiter) != reads::Client::Status::lost)
      return false;
    ReadLane::note_loss();
    return true;
  }) != 0;
}

std::optional<long> seek_index(int fd, off_t offset, int whence) {
  if (!may_serve(fd) || known[fd] == Known::plain || borrows_memory() || !is_index(fd))
    return std::nullopt;
  HandlersWait waiter;
  const std::optional<Opening> opening = has_own_streams() ? find_opening(fd) : std::nullopt;
  if (!opening) return std::nullopt;
  if (whence > SEEK_CUR && may_have_server(opening->version.device)) waiter.waits();
  const PositionHeld held(opening->version.file.inode);
  return sys(SYS_lseek, fd, offset, whence);
}

std::optional<ssize_t> read_index(int fd, std::span<const iovec> parts, std::optional<off_t> offset,
                                  ReadOptions options) {
  if (!is_index(fd)) return std::nullopt;
  if (options.may_cancel) be_cancellation_point();
  // It may wait for a server, so signals are still open.
  const std::optional<Version> now = cached_version(fd);
  std::optional<long> count;
  {
    HandlersWait waiter;
    waiter.on_own_stack(
        [&] { return (count = serve(fd, parts, offset, options.flags, now, waiter)).has_value(); });
  }
  if (!count || !failed(*count)) return count;
  errno = static_cast<int>(-*count);
  return -1;
}

}  // namespace pagelend::agent
