// For a long read of a sealed file, the node puts the file's shared pages into the buffer. That
// takes many system calls, so it is done only where nothing can come between them.

#include "agent/files/reads.h"
#include "agent/hooks/core_limit.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <bit>
#include <climits>
#include <optional>

#include "agent/attaching/environment.h"
#include "agent/evicting/page_map.h"
#include "agent/files/files.h"
#include "agent/files/index_reads.h"
#include "agent/files/offer.h"
#include "agent/filter/filters.h"
#include "agent/hooks/buffer_check.h"
#include "agent/hooks/grant.h"
#include "agent/hooks/libc.h"
#include "agent/hooks/memory_file.h"
#include "agent/process.h"
#include "config/name_pattern.h"

namespace pagelend::agent {
namespace {

using Result = job::ImportResult;
using Read = ssize_t(int, void*, size_t);
using Pread = ssize_t(int, void*, size_t, off_t);

/// The node writes this much to its disk for each call, while even fatal signals wait.
constexpr size_t kSliceBytes = size_t{16} << 20U;

/// The last file that the node declined, so that streaming it costs one question. The answer may
/// change once the process is paged.
std::atomic<uint64_t> declined;

constinit Found<Read, find_in_libc> libc_read("read");
constinit Found<Pread, find_in_libc> libc_pread("pread64");

/// The part of a read that the node has taken over, and the start of it that fits in memory.
struct Imported {
  Range range;
  uintptr_t fits_until = 0;
};

bool read_fully(int fd, Range range, off_t offset) {
  return sys(SYS_pread64, fd, range.start, range.bytes(), offset) ==
         static_cast<long>(range.bytes());
}

// The node does not know of all memory that is present, such as what a raw MADV_FREE has left.
// The thread's stack may be small.
[[gnu::noinline]] bool read_into_present(int fd, Range range, off_t offset) {
  const PageMap page_map;
  uint64_t entries[64];
  for (uintptr_t at = range.start; at < range.end;) {
    const size_t count = std::min(std::size(entries), (range.end - at) / kOsPageBytes);
    if (!page_map.read(pages_at(at, count * kOsPageBytes), entries)) return false;
    for (size_t i = 0; i < count; ++i, at += kOsPageBytes) {
      const auto position = static_cast<off_t>(offset + (at - range.start));
      if (PageMap::has_content(entries[i]) &&
          !read_fully(fd, pages_at(at, kOsPageBytes), position)) {
        return false;
      }
    }
  }
  return true;
}

Imported import(Range slice, uint64_t position) {
  const Session session;
  const Imported none{{slice.start, slice.start}};
  if (!filter_before_paging()) return none;
  withhold_core(session);
  expect_paged_file(slice);
  const int64_t answer = session.call(job::Call::Kind::import, slice, position);
  if (answer <= 0) return none;
  const auto result = std::bit_cast<Result>(answer);
  const uintptr_t start = slice.start + result.skipped * kOsPageBytes;
  return Imported{{start, start + result.imported * kOsPageBytes},
                  start + result.fitting * kOsPageBytes};
}

// It ends where one of the node's pages of the file does.
Range first_slice(Range rest, uint64_t position) {
  if (rest.bytes() < kSliceBytes + Result::kMinBytes) return rest;
  return pages_at(rest.start, kSliceBytes - (position & kOsPageBytes));
}

// Other jobs that read the same file are charged for some of its pages, so more may fit than did.
Range next_to_fit(Range rest) {
  const int64_t room = rest.empty() ? 0 : Session().call(job::Call::Kind::room, rest);
  if (room < static_cast<int64_t>(Result::kMinBytes)) return {};
  return rest.within(pages_at(rest.start, room));
}

// In order, pages come at the link's speed. The program's own first touches would each wait.
void touch_what_fits(const Imported& imported) {
  for (Range part{imported.range.start, imported.fits_until}; !part.empty();
       part = next_to_fit({part.end, imported.range.end})) {
    for (uintptr_t at = part.start; at < part.end; at += kOsPageBytes) {
      *reinterpret_cast<const volatile char*>(at);
    }
  }
}

/// While it lasts, no handler runs, as none does inside a read of a file. Other signals still end
/// or stop the process.
class HandlersWait {
 public:
  HandlersWait() : before_(block_signals(kEverySignal)) {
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
  HandlersWait(const HandlersWait&) = delete;
  HandlersWait& operator=(const HandlersWait&) = delete;
  ~HandlersWait() { sys(SYS_rt_sigprocmask, SIG_SETMASK, &before_, 0, sizeof before_); }

 private:
  uint64_t before_;
};

// Another thread could close the descriptor, or want the numbers that the agent's take. The folder
// has two links, and one for each thread.
[[gnu::noinline]] bool is_only_thread() {
  struct stat threads{};
  return !failed(sys(SYS_newfstatat, AT_FDCWD, "/proc/self/task", &threads, 0)) &&
         threads.st_nlink == (process->control == nullptr ? 3 : 4);
}

/// A read that is worth offering to the node.
struct LongRead {
  size_t bytes;
  uint64_t identity;
};

// It asks no server, whose files have no block device. Opening the file anew would break a lease,
// and the kernel has rules of its own for a direct read.
[[gnu::noinline]] std::optional<LongRead> long_read(int fd, size_t bytes, off_t offset) {
  struct stat file{};
  if (failed(sys(SYS_newfstatat, AT_FDCWD, name_in_proc(fd).data(), &file, AT_STATX_DONT_SYNC)) ||
      !S_ISREG(file.st_mode) || major(file.st_dev) == 0 || offset < 0 ||
      file.st_size - offset < static_cast<off_t>(Result::kMinBytes)) {
    return std::nullopt;
  }
  const uint64_t identity = file.st_ino ^ (file.st_dev << 40U) ^ (file.st_ctim.tv_nsec << 20U) ^
                            (may_be_granted() ? 1U << 31U : 0);
  if (declined == identity || sys(SYS_fcntl, fd, F_GETLEASE) != F_UNLCK ||
      (sys(SYS_fcntl, fd, F_GETFL) & O_DIRECT) != 0) {
    return std::nullopt;
  }
  return LongRead{std::min({bytes, static_cast<size_t>(file.st_size - offset), Result::kMaxBytes}),
                  identity};
}

/// False if the whole read is the kernel's to do.
bool fill_shared(int fd, void* data, size_t bytes, off_t offset) {
  const auto start = reinterpret_cast<uintptr_t>(data);
  const Range buffer{start, start + bytes};
  const auto position_of = [&](uintptr_t at) { return static_cast<off_t>(offset + (at - start)); };
  if (!is_writable_throughout(buffer, fd, offset)) return false;

  uintptr_t filled = start;
  for (Range rest{round_up(start + 1, kOsPageBytes), round_down(buffer.end - 1, kOsPageBytes)};
       !rest.empty();) {
    const Range slice = first_slice(rest, position_of(rest.start));
    rest.start = slice.end;
    const Imported imported = import(slice, position_of(slice.start));
    const Range shared = imported.range;
    if (shared.empty()) continue;
    if (!read_into_present(fd, shared, position_of(shared.start)) ||
        !read_fully(fd, {filled, shared.start}, position_of(filled))) {
      return false;
    }
    filled = shared.end;
    touch_what_fits(imported);
  }
  return filled != start && read_fully(fd, {filled, buffer.end}, position_of(filled));
}

// Other processes may share the position. So this read takes its bytes before it touches the
// buffer, and gives back those that the file does not have.
std::optional<ssize_t> fill_from_position(int fd, void* data, size_t bytes, off_t offset) {
  const auto wanted = static_cast<long>(bytes);
  const off_t end = sys(SYS_lseek, fd, wanted, SEEK_CUR);
  if (failed(end)) return std::nullopt;
  if (end == offset + wanted && fill_shared(fd, data, bytes, offset)) return wanted;
  const long count = sys(SYS_pread64, fd, data, wanted, end - wanted);
  if (count != wanted) sys(SYS_lseek, fd, std::max(count, 0L) - wanted, SEEK_CUR);
  if (failed(count)) errno = static_cast<int>(-count);
  return failed(count) ? -1 : count;
}

void be_cancellation_point() {
  const int before = errno;
  libc_read.get()(-1, nullptr, 0);
  errno = before;
}

/// Nothing if the read is the kernel's to do. Without `offset` it is from the file's position.
std::optional<ssize_t> read_shared(int fd, void* data, size_t bytes, std::optional<off_t> offset) {
  if (bytes < Result::kMinBytes || process == nullptr || !imports_files || !may_open_files() ||
      !is_only_thread()) {
    return std::nullopt;
  }
  be_cancellation_point();
  const HandlersWait handlers;
  const off_t start = offset ? *offset : sys(SYS_lseek, fd, 0, SEEK_CUR);
  const std::optional<LongRead> read = long_read(fd, bytes, start);
  if (!read) return std::nullopt;
  const job::Message message{.kind = job::Kind::offer_import,
                             .number = (start - reinterpret_cast<uintptr_t>(data)) % kOsPageBytes};
  if (offer(Session(), message, fd, false).message.kind != job::Kind::accepted) {
    declined = read->identity;
    return std::nullopt;
  }
  std::optional<ssize_t> count;
  if (!offset) {
    count = fill_from_position(fd, data, read->bytes, start);
  } else if (fill_shared(fd, data, read->bytes, start)) {
    count = read->bytes;
  }
  Session().call(job::Call::Kind::import, {});
  return count;
}

ssize_t read_from_kernel(int fd, void* data, size_t bytes) {
  if (const auto count = read_shared(fd, data, bytes, {})) return *count;
  if (const auto count = read_index(fd, data, bytes, {})) return *count;
  return transfer_whole(fd, bytes, -1, false, [=](size_t done) {
    return libc_read.get()(fd, static_cast<char*>(data) + done, bytes - done);
  });
}

// A library that replaces the function may give other bytes than the descriptor's file has.
ssize_t on_read(int fd, void* data, size_t bytes) {
  static constinit Found<Read> next("read");
  return (next.get() == libc_read.get() ? read_from_kernel : next.get())(fd, data, bytes);
}

ssize_t on_pread(Pread* next, int fd, void* data, size_t bytes, off_t offset) {
  if (next == libc_pread.get()) {
    if (const auto count = read_shared(fd, data, bytes, offset)) return *count;
    if (const auto count = read_index(fd, data, bytes, offset)) return *count;
  }
  return transfer_whole(fd, bytes, offset, false, [=](size_t done) {
    return next(fd, static_cast<char*>(data) + done, bytes - done,
                offset + static_cast<off_t>(done));
  });
}

}  // namespace

constinit bool imports_files = false;

bool is_named_importer(char** environment) {
  std::string_view names = value_of(find_entry(environment, job::kImportersVariable));
  if (names.empty()) return false;
  std::array<char, PATH_MAX> path{};
  sys(SYS_readlink, "/proc/self/exe", path.data(), path.size() - 1);
  for (size_t end = 0; (end = names.find('/')) != std::string_view::npos;) {
    if (name_fits(path.data(), {names.begin(), names.begin() + end})) return true;
    names.remove_prefix(end + 1);
  }
  return false;
}

// No other library sees stdio's reads without the agent, so none does here.
ssize_t on_stdio_read(FILE* stream, void* buffer, ssize_t bytes) {
  constexpr int kNotCancellable = 2;
  if ((stream->_flags2 & kNotCancellable) == 0) {
    return read_from_kernel(stream->_fileno, buffer, bytes);
  }
  const long count = sys(SYS_read, stream->_fileno, buffer, bytes);
  if (failed(count)) errno = static_cast<int>(-count);
  return failed(count) ? -1 : count;
}

}  // namespace pagelend::agent

using pagelend::agent::Found;
using pagelend::agent::on_pread;
using pagelend::agent::on_read;
using pagelend::agent::Pread;

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
#pragma GCC visibility push(default)

extern "C" ssize_t read(int fd, void* data, size_t bytes) { return on_read(fd, data, bytes); }

extern "C" ssize_t pread(int fd, void* data, size_t bytes, off_t offset) {
  static constinit Found<Pread> next("pread");
  return on_pread(next.get(), fd, data, bytes, offset);
}

extern "C" ssize_t pread64(int fd, void* data, size_t bytes, off_t offset) {
  static constinit Found<Pread> next("pread64");
  return on_pread(next.get(), fd, data, bytes, offset);
}

#pragma GCC visibility pop
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
