#include "agent/files/raw_reads.h"

#include <fcntl.h>

#include <cerrno>

#include "agent/attaching/link.h"
#include "agent/base/apart.h"
#include "agent/base/folder.h"
#include "agent/files/index_reads.h"
#include "agent/files/named_indexes.h"
#include "agent/files/offer.h"
#include "agent/files/open_indexes.h"
#include "agent/files/opened_files.h"
#include "agent/files/read_counts.h"
#include "agent/filter/raw_calls.h"
#include "agent/hooks/grant.h"
#include "agent/hooks/libc.h"

namespace pagelend::agent {
namespace {

constinit std::atomic<bool> makes_raw_reads = false;

/// Handlers wait while a part is checked.
constexpr uint64_t kPartBytes = 4 << 20;

// A program may open one index many times, so the last versions that have passed are remembered.
void check_whole(int fd, const Version& version) {
  static constinit std::atomic<uint64_t> passed[64]{};
  const uint64_t name = name_of(version);
  std::atomic<uint64_t>& place = passed[name % std::size(passed)];
  if (place == name) return;
  check_in_parts(fd, 0, version.file.size);
  place = name;
}

/// No higher one is open in this thread's table.
int highest_descriptor() {
  char folder[64] = "/proc/";
  const long length = sys(SYS_readlink, "/proc/thread-self", &folder[6], 40);
  stpcpy(&folder[6] + std::max(length, 0L), "/fd");
  int highest = -1;
  run_apart([&] {
    for_each_number(folder, [&](long /*folder*/, const char* /*entry*/, int fd) { highest = fd; });
  });
  return highest;
}

bool may_look() { return process != nullptr && may_open_files() && !borrows_memory(); }

void heed_kernels_count() {
  if (!makes_raw_reads && counts_reads() && may_look() && has_read_unseen()) expect_raw_reads();
}

// The old bytes may have been put back after a write, so a new mtime is enough to end the job.
void check_version(int fd) {
  const std::optional<Version> opened = opened_version(fd);
  const std::optional<Version> now = opened ? fresh_version(fd) : std::nullopt;
  if (!now || !may_be_same_file(fd, *opened, *now) || now == opened) return;
  if (now->file.mtime_ns != opened->file.mtime_ns || now->file.size != opened->file.size)
    end_job_about(fd, " has changed while the job could read it by raw or asynchronous calls");
  check_whole(fd, *now);
}

}  // namespace

void check_in_parts(int fd, uint64_t offset, uint64_t end) {
  for (; offset < end; offset += kPartBytes)
    IndexCopy(fd).check_part(offset, std::min(kPartBytes, end - offset));
}

void expect_unseen_reads() {
  if (process != nullptr && membership.has_own_indexes) tell_of_unseen_reads();
}

void count_reads_from_the_start() {
  bool has_index = membership.has_own_indexes;
  const auto look = [&](long, const char*, int fd) { has_index |= may_be_index(fd); };
  if (!has_index) for_each_number("/proc/self/fd", look);
  if (has_index) start_counting_reads(true);
}

// Searching reads all of a library's code, so only jobs with indexes of their own pay for it. The
// C library's reads are hooked. The loader maps a library without the hooks, and that may be named.
void look_at_library(const char* path) {
  constexpr const char* kKnown[] = {"libc.so",  "libpthread.so", "librt.so",
                                    "ld-linux", "linux-vdso",    PAGELEND_AGENT_FILE};
  if (!membership.has_own_indexes || makes_raw_reads || !may_look() || *path == '\0') return;
  const char* slash = std::strrchr(path, '/');
  const std::string_view name = slash != nullptr ? slash + 1 : path;
  if (std::strcmp(path, agent_path()) == 0 ||
      std::ranges::any_of(kKnown, [name](const char* start) { return name.starts_with(start); }))
    return;
  bool is_unseen = true;
  RawCalls calls;
  try_apart([&] {
    const long file = sys(SYS_open, path, O_RDONLY | O_CLOEXEC);
    if (failed(file)) return;
    calls.search_file(file);
    is_unseen = calls.changes_memory || is_named_index(static_cast<int>(file));
    sys(SYS_close, file);
  });
  if (is_unseen) expect_unseen_reads();
  if (calls.reads || !calls.ring_sites[0].empty()) expect_raw_reads();
}

// Each caller checks, so that none goes on while another thread is still at it.
void expect_raw_reads() {
  static constinit std::atomic<bool> has_checked = false;
  if (has_checked) return;
  makes_raw_reads = true;
  expect_unseen_reads();
  for (int fd = may_look() ? highest_descriptor() : -1; fd >= 0; --fd) {
    if (!failed(sys(SYS_fcntl, fd, F_GETFD)) && is_index(fd)) check_before_raw_reads(fd);
  }
  has_checked = !borrows_memory();
}

void examine_for_raw_reads(int fd) {
  if (makes_raw_reads && may_look()) is_index(fd);
}

void check_before_raw_reads(int fd) {
  if (!makes_raw_reads) return;
  if (const std::optional<Version> version = cached_version(fd)) check_whole(fd, *version);
}

// No hook need have seen a read of a duplicated or inherited descriptor.
void check_after_raw_reads(int fd) {
  if (known[fd] == Known::index || (counts_reads() && may_be_index(fd))) heed_kernels_count();
  if (makes_raw_reads) check_version(fd);
}

void check_after_raw_reads() {
  heed_kernels_count();
  if (!makes_raw_reads || !has_open_indexes() || !may_look()) return;
  for (size_t fd = 0; fd < known.size(); ++fd) {
    if (known[fd] == Known::index) check_version(static_cast<int>(fd));
  }
}

// The C library's AIO reads by calls of its own. Each of these passes on four whole words.
// NOLINTBEGIN(*-macro-parentheses)
#define ASYNCHRONOUS(name)                                                                       \
  __attribute__((visibility("default"))) int wrap_##name(long, long, long, long) __asm__(#name); \
  int wrap_##name(long a, long b, long c, long d) {                                              \
    expect_raw_reads();                                                                          \
    static constinit Found<decltype(wrap_##name), find_after_agent> next(#name);                 \
    if (next.get() != nullptr) return next.get()(a, b, c, d);                                    \
    errno = ENOSYS;                                                                              \
    return -1;                                                                                   \
  }
ASYNCHRONOUS(aio_read)
ASYNCHRONOUS(aio_read64)
ASYNCHRONOUS(lio_listio)
ASYNCHRONOUS(lio_listio64)
// NOLINTEND(*-macro-parentheses)

}  // namespace pagelend::agent
