#include "agent/files/index_reads.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <climits>
#include <utility>

#include "agent/files/named_indexes.h"
#include "agent/files/offer.h"
#include "agent/files/opened_files.h"
#include "agent/files/read_lanes.h"
#include "agent/files/repeated_reads.h"
#include "agent/hooks/grant.h"
#include "agent/hooks/libc.h"
#include "files/reads/change.h"

namespace pagelend::agent {
namespace {

using reads::Change;
using reads::Handle;
using Status = reads::Client::Status;

/// The kernel's limit for one read.
constexpr size_t kMaxReadBytes = 0x7ffff000;
constexpr unsigned kWrittenBits = 14;
constexpr uint64_t kMixer = 0x9e3779b97f4a7c15U;

/// A descriptor of an index. It is unused while its file's size is zero.
struct OpenIndex {
  int fd;
  /// As it was at first.
  struct stat file;
  /// The node may have forgotten it. Zero once the node has refused the file.
  Handle handle;
  bool is_direct;
  /// Its times have changed. They do not tell a write from `touch`, or from `chmod`.
  bool is_in_doubt;
  /// A forked child reads by it too, but leaves it open.
  Handle parents_handle;
};

constinit Lock table;
constinit std::array<OpenIndex, 128> indexes{};
constinit std::atomic<size_t> index_count = 0;

/// A descriptor can be replaced behind the agent's back. A wrong `plain` costs only the sharing,
/// and an `index` is checked at each read.
enum class Known : uint8_t { nothing, plain, index };
constinit std::array<std::atomic<Known>, 65536> known{};

/// The files that the process has opened for writing. One that is taken for another loses only the
/// sharing.
constinit std::array<std::atomic<bool>, 1U << kWrittenBits> written{};

std::atomic<bool>& is_written(const struct stat& file) {
  return written[(file.st_ino + (file.st_dev << 32U)) * kMixer >> (64 - kWrittenBits)];
}

bool may_serve(int fd) {
  return process != nullptr && static_cast<size_t>(fd) < known.size() && may_open_files();
}

/// While it lasts, no handler runs, as none does inside a read of a file. Once it has been told of
/// a wait, other signals end or stop the process as usual.
class HandlersWait final : public reads::Client::Waiter {
 public:
  HandlersWait() = default;
  HandlersWait(const HandlersWait&) = delete;
  HandlersWait& operator=(const HandlersWait&) = delete;
  ~HandlersWait() { sys(SYS_rt_sigprocmask, SIG_SETMASK, &before_, 0, sizeof before_); }

  void waits() override {
    if (std::exchange(has_waited_, true)) return;
    uint64_t blocked = before_;
    for (unsigned bit = 0; bit < 64; ++bit) {
      struct {
        sighandler_t handler;
        uint64_t flags, restorer, mask;
      } action{};
      sys(SYS_rt_sigaction, bit + 1, 0, &action, sizeof blocked);
      if (action.handler != SIG_DFL && action.handler != SIG_IGN) blocked |= uint64_t{1} << bit;
    }
    sys(SYS_rt_sigprocmask, SIG_SETMASK, &blocked, 0, sizeof blocked);
  }

 private:
  uint64_t before_ = block_signals(kEverySignal);
  bool has_waited_ = false;
};

/// False in a child of vfork. A forked child first drops its parent's streams and locks.
bool has_own_streams() {
  if (borrows_memory()) return false;
  if (process->has_own_read_lanes) return true;
  const Session one_at_a_time;
  if (process->has_own_read_lanes) return true;
  table.unlock();
  for (OpenIndex& index : indexes) index.parents_handle = index.handle;
  ReadLane::forget_parents();
  return process->has_own_read_lanes = true;
}

OpenIndex* find(int fd) {
  auto* found = std::ranges::find_if(
      indexes, [fd](const OpenIndex& index) { return index.fd == fd && index.file.st_size != 0; });
  return found == indexes.end() ? nullptr : found;
}

void close_at_node(Handle handle, HandlersWait& waiter) {
  if (handle != 0) {
    ReadLane lane(handle, 0, waiter);
    if (lane.is_connected()) lane.client()->close(handle);
  }
  if (index_count == 0) ReadLane::disconnect_idle();
}

template <class Fits>
void forget(Fits fits, HandlersWait& waiter, Known then = Known::nothing) {
  for (OpenIndex& index : indexes) {
    std::unique_lock lock(table);
    if (index.file.st_size == 0 || !fits(index)) continue;
    known[index.fd] = then;
    --index_count;
    const Handle handle = index.handle == index.parents_handle ? 0 : index.handle;
    index = {};
    lock.release()->unlock();
    close_at_node(handle, waiter);
  }
}

// No lender is as quick as this machine's own page cache. Only local file systems take the flag.
// A miss makes the kernel read that place, so the places differ each time.
bool is_in_page_cache(int fd, off_t size) {
  constexpr int kProbes = 16;
  timespec now{};
  sys(SYS_clock_gettime, CLOCK_MONOTONIC, &now);
  const off_t stride = size / kProbes;
  for (off_t at = now.tv_nsec * 4099 % stride; at < size; at += stride) {
    char byte = 0;
    const iovec one{&byte, 1};
    if (sys(SYS_preadv2, fd, &one, 1, at, 0, RWF_NOWAIT) != 1) return false;
  }
  return true;
}

// The node may keep what it gets, and the program's own descriptor would keep its flock. Opening
// the file anew would break a lease.
void show(reads::Client& client, int fd, int seal, bool is_named) {
  const Session session;
  const LocksKeptOut no_locks;
  const long twin = sys(SYS_fcntl, fd, F_GETLEASE) != F_WRLCK && LocksKeptOut::may_close_twin_of(fd)
                        ? sys(SYS_open, name_in_proc(fd).data(), O_RDONLY | O_CLOEXEC | O_NONBLOCK)
                        : -1;
  client.show(failed(twin) ? fd : static_cast<int>(twin), seal, is_named);
  sys(SYS_close, twin);
}

// The node looks at the file in between, so it has found the same one.
bool is_as_at_first(const OpenIndex& index) {
  struct stat now{};
  return is_still_named(index.fd) && !failed(sys(SYS_fstat, index.fd, &now)) &&
         reads::change_between(index.file, now) == Change::none;
}

Status open_at_node(ReadLane& lane, OpenIndex& index, HandlersWait& waiter) {
  const bool is_first = std::exchange(index.handle, 0) == 0;
  const auto seal = static_cast<int>(open_seal(index.fd, lane.room_for_path()));
  const bool is_named = is_named_index(index.fd);
  const bool is_worth_it = (seal >= 0 || is_named) &&
                           !(is_first && is_in_page_cache(index.fd, index.file.st_size)) &&
                           is_as_at_first(index);
  reads::Client* client = is_worth_it ? lane.client() : nullptr;
  if (client != nullptr) show(*client, index.fd, seal, is_named);
  if (seal >= 0) sys(SYS_close, seal);
  if (client == nullptr) return is_worth_it ? Status::lost : Status::refused;
  const Status status = client->opened(index.handle, index.file.st_size, &waiter);
  if (status != Status::ok || is_as_at_first(index)) return status;
  client->close(std::exchange(index.handle, 0));
  return Status::refused;
}

void examine(int fd, const struct stat& file) {
  // No daemon has this one, so the first read asks again.
  constexpr Handle kNotYet = 1;
  OpenIndex index{fd, file};
  known[fd] = Known::plain;
  if (!S_ISREG(file.st_mode) || file.st_size < reads::kMinIndexBytes || is_written(file)) return;
  const long flags = sys(SYS_fcntl, fd, F_GETFL);
  HandlersWait waiter;
  if ((flags & (O_ACCMODE | O_PATH)) != O_RDONLY || !has_own_streams()) return;
  index.is_direct = (flags & O_DIRECT) != 0;
  forget([fd](const OpenIndex& earlier) { return earlier.fd == fd; }, waiter);
  {
    ReadLane lane(0, 0, waiter);
    if (open_at_node(lane, index, waiter) == Status::lost) {
      lane.disconnect();
      index.handle = kNotYet;
    }
    const std::scoped_lock lock(table);
    auto* unused = std::ranges::find(indexes, 0, [](auto& each) { return each.file.st_size; });
    if (index.handle != 0 && unused != indexes.end()) {
      *unused = index;
      ++index_count;
      known[fd] = Known::index;
      return;
    }
  }
  close_at_node(index.handle, waiter);
}

/// Several threads may find that the node has forgotten the handle. The first one's counts.
Status open_again(ReadLane& lane, OpenIndex& index, HandlersWait& waiter) {
  const Handle forgotten = index.handle;
  const Status status = open_at_node(lane, index, waiter);
  if (status == Status::lost) index.handle = forgotten;
  const std::scoped_lock lock(table);
  OpenIndex* kept = find(index.fd);
  if (kept == nullptr || reads::change_between(kept->file, index.file) != Change::none)
    return status;
  if (kept->handle == forgotten) kept->handle = index.handle;
  if (status == Status::ok && kept->handle != index.handle)
    lane.client()->close(std::exchange(index.handle, kept->handle));
  return status;
}

Status fill(ReadLane& lane, const OpenIndex& index, std::span<const iovec> parts, uint64_t offset,
            uint64_t end, HandlersWait& waiter) {
  // Short reads in order share one request. What a seek leaves of it is wasted.
  constexpr uint64_t kMostUnread = 1 << 20;
  reads::Client* client = lane.client();
  if (client == nullptr) return Status::lost;
  const uint64_t in_order = client->is_at(index.handle, offset) ? client->in_order() : 0;
  const uint64_t asked_end = end + std::min({in_order / 2, kMostUnread, index.file.st_size - end});
  for (const iovec& part : parts) {
    const std::span buffer(static_cast<std::byte*>(part.iov_base),
                           std::min(part.iov_len, end - offset));
    const uint64_t start = std::exchange(offset, offset + buffer.size());
    const Status status = client->read(index.handle, start, buffer, asked_end - offset, &waiter);
    if (status != Status::ok) return status;
  }
  lane.ended_at(index.handle, end);
  return lane.has_kept_its_socket() ? Status::ok : Status::lost;
}

Status read_from_node(OpenIndex& index, std::span<const iovec> parts, uint64_t offset, uint64_t end,
                      HandlersWait& waiter) {
  if (end - offset > (16 << 20)) waiter.waits();
  ReadLane lane(index.handle, offset, waiter);
  for (int attempt = 0; attempt < reads::kAttempts && index.handle != 0; ++attempt) {
    Status status = fill(lane, index, parts, offset, end, waiter);
    if (status != Status::refused && status != Status::lost) return status;
    if (status == Status::refused) status = open_again(lane, index, waiter);
    if (status == Status::lost) lane.disconnect();
  }
  return Status::lost;
}

/// Gives a count or a negative errno. In doubt, the node and the file must agree.
long read_at(OpenIndex& index, std::span<const iovec> parts, size_t bytes, off_t offset,
             HandlersWait& waiter) {
  if (offset >= index.file.st_size) return 0;
  const off_t end = std::min(offset + static_cast<off_t>(bytes), index.file.st_size);
  const RepeatedRead range(index.file, offset, end - offset);
  if (range.is_frequent() && !index.is_direct &&
      sys(SYS_preadv, index.fd, parts.data(), parts.size(), offset, 0) == end - offset &&
      range.matches(parts)) {
    return end - offset;
  }
  const Status status = read_from_node(index, parts, offset, end, waiter);
  if (status == Status::ok) range.came_from_node(parts);
  if (status == Status::ok && !index.is_in_doubt) return end - offset;
  if (status == Status::damaged) return -EIO;
  const uint64_t nodes = status == Status::ok ? digest_of(parts, end - offset) : 0;
  const long count = sys(SYS_preadv, index.fd, parts.data(), parts.size(), offset, 0);
  struct stat now{};
  const long looked = sys(SYS_fstat, index.fd, &now);
  if (failed(count) || failed(looked)) return failed(count) ? count : looked;
  if (status == Status::ok) return digest_of(parts, count) == nodes ? count : -EIO;
  return reads::change_between(index.file, now) <= Change::status ? count : -EIO;
}

// Other threads and processes may share the position. So a read first takes its bytes, and then
// gives back those that it has not got.
long read_on(OpenIndex& index, std::span<const iovec> parts, size_t bytes, HandlersWait& waiter) {
  const auto wanted = static_cast<long>(bytes);
  const long end = sys(SYS_lseek, index.fd, wanted, SEEK_CUR);
  if (failed(end)) return end;
  const long taken = std::clamp(index.file.st_size - (end - wanted), 0L, wanted);
  if (taken != wanted) sys(SYS_lseek, index.fd, taken - wanted, SEEK_CUR);
  const long count = read_at(index, parts, bytes, end - wanted, waiter);
  if (count != taken) sys(SYS_lseek, index.fd, std::max(count, 0L) - taken, SEEK_CUR);
  return count;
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

std::optional<long> serve(int fd, std::span<const iovec> parts, std::optional<off_t> offset) {
  HandlersWait waiter;
  struct stat now{};
  if (!has_own_streams() || failed(sys(SYS_fstat, fd, &now))) return std::nullopt;
  OpenIndex index{};
  {
    const std::scoped_lock lock(table);
    if (const OpenIndex* found = find(fd)) index = *found;
  }
  const Change change = reads::change_between(index.file, now);
  if (change == Change::file) known[fd] = Known::nothing;
  const off_t start = offset.value_or(index.is_direct ? sys(SYS_lseek, fd, 0, SEEK_CUR) : 0);
  const size_t bytes = bytes_of(parts, start, index.is_direct);
  if (change == Change::file || bytes == 0) return std::nullopt;
  if (change == Change::size) return -EIO;
  index.is_in_doubt = change != Change::none;
  return offset ? read_at(index, parts, bytes, *offset, waiter)
                : read_on(index, parts, bytes, waiter);
}

void be_cancellation_point() {
  static constinit Found<ssize_t(int, void*, size_t), find_in_libc> libc_read("read");
  const int before = errno;
  libc_read.get()(-1, nullptr, 0);
  errno = before;
}

}  // namespace

void look_for_index(int fd, const struct stat& file) {
  if (may_serve(fd) && (known[fd] != Known::index || !borrows_memory())) examine(fd, file);
}

void note_writer(int fd) {
  struct stat file{};
  if (!look_at(fd, AT_STATX_DONT_SYNC, file)) return;
  // A file that grows has no good seal.
  if (file.st_size >= reads::kMinIndexBytes || is_named_index(fd)) is_written(file) = true;
  if (index_count == 0) return;
  const auto is_of_file = [&](const OpenIndex& index) {
    return reads::change_between(index.file, file) != Change::file;
  };
  HandlersWait waiter;
  if (has_own_streams()) forget(is_of_file, waiter, Known::plain);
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
  if (!may_serve(fd) || known[fd] == Known::nothing) return;
  if (known[fd] == Known::plain) return known[fd].store(Known::nothing);
  HandlersWait waiter;
  if (has_own_streams()) forget([fd](const OpenIndex& index) { return index.fd == fd; }, waiter);
}

std::optional<ssize_t> read_index(int fd, std::span<const iovec> parts,
                                  std::optional<off_t> offset) {
  if (!may_serve(fd)) return std::nullopt;
  if (known[fd] == Known::nothing) {
    struct stat file{};
    look_at(fd, AT_STATX_DONT_SYNC, file);
    examine(fd, file);
  }
  if (known[fd] != Known::index) return std::nullopt;
  be_cancellation_point();
  const std::optional<long> count = serve(fd, parts, offset);
  if (!count || !failed(*count)) return count;
  errno = static_cast<int>(-*count);
  return -1;
}

}  // namespace pagelend::agent
