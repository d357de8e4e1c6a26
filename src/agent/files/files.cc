#include "agent/files/files.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <optional>
#include <span>

#include "agent/base/apart.h"
#include "agent/files/anchors.h"
#include "agent/files/offer.h"
#include "agent/files/stand_in.h"
#include "agent/hooks/grant.h"
#include "agent/hooks/split_remap.h"

namespace pagelend::agent {
namespace {

/// Locales and the like stay with the kernel, up to this much a process: they count as its code.
constexpr size_t kUnpagedBytes = size_t{1} << 20U;
size_t unpaged_bytes = 0;
/// Those that count no more once they are unmapped. An empty one is unused.
Range unpaged[1024];
/// None of them beyond these has been used.
size_t unpaged_count = 0;

// Telling the node of a file takes several round trips. The node keeps a 32nd of its memory free
// of reservations, and charges small files as it finds them resident.
bool may_stay_unpaged(const Session& session, size_t bytes) {
  const job::Grant& grant = own_grant();
  const uint64_t granted = grant.bytes;
  const uint64_t reserved = granted - std::min<uint64_t>(grant.untouched_bytes, granted);
  const size_t most = std::max(kUnpagedBytes, session.is_granted() ? reserved / 32 : 0);
  return bytes <= kUnpagedBytes && unpaged_bytes + bytes <= most;
}

/// A bit for each stretch of addresses where a file has ever been paged. Stretches share bits.
constexpr size_t kStretchBytes = size_t{16} << 20U;
constexpr size_t kStretchBits = 8192;
std::atomic<uint64_t> stretches[kStretchBits / 64];

template <class Visit>
bool any_stretch(Range range, Visit visit) {
  const size_t first = range.start / kStretchBytes;
  const size_t last = std::min((range.end - 1) / kStretchBytes, first + kStretchBits);
  for (size_t stretch = first; stretch <= last; ++stretch) {
    if (visit(stretches[stretch % kStretchBits / 64], uint64_t{1} << (stretch % 64))) return true;
  }
  return false;
}

void expect_paged_file(Range range) {
  any_stretch(range, [](auto& word, uint64_t bit) { return (word |= bit) == 0; });
}

/// `range` is the part of the mapping that the file has. False if the daemon no longer knows the
/// offer.
bool try_to_page(const Session& session, FileMapping file, Range range) {
  const auto [mapping, fd, offset, shared, writable] = file;
  // The grant covers a writable mapping already.
  const Range unpaid = writable && session.is_granted() ? pages_at(range.start, 1) : range;
  const bool has_tail = range != mapping;
  std::optional<LocksKeptOut> no_locks;
  if (has_tail) no_locks.emplace();
  const bool maps_tail = has_tail && LocksKeptOut::may_close_twin_of(fd);
  if (has_tail && !maps_tail) note_split();
  const Link::Received answer =
      offer(session, {.kind = job::Kind::offer_file, .number = unpaid.bytes()}, fd, maps_tail);
  if (answer.message.kind != job::Kind::accepted) {
    release_anchors(mapping);
    return true;
  }
  expect_paged_file(range);
  const auto decided = static_cast<job::Mapping>(answer.message.number);
  if (decided == job::Mapping::kernels) {
    no_locks.reset();
    return session.call(job::Call::Kind::leave_file, unpaid) != -EAGAIN;
  }
  if (maps_tail) {
    sys(SYS_mmap, range.end, mapping.end - range.end, PROT_READ | (writable ? PROT_WRITE : 0),
        (shared ? MAP_SHARED : MAP_PRIVATE) | MAP_FIXED | (writable ? MAP_NORESERVE : 0), answer.fd,
        offset + range.bytes());
    sys(SYS_close, answer.fd);
  }
  no_locks.reset();

  if (writable) {
    has_paged_a_writable_file = true;
    note_split();
  }
  file.range = range;
  return place_stand_in(session, file, decided == job::Mapping::image) != -EAGAIN;
}

}  // namespace

constinit std::atomic<bool> has_paged_a_file = false;
constinit std::atomic<bool> has_paged_a_writable_file = false;

void page_file(const Session& session, const FileMapping& file) {
  const auto [mapping, fd, offset, shared, writable] = file;
  struct stat status{};
  if (failed(sys(SYS_fstat, fd, &status)) || !S_ISREG(status.st_mode) || status.st_size <= offset ||
      (writable && (sys(SYS_fcntl, fd, F_GETFL) & O_ACCMODE) != O_RDONLY)) {
    return;
  }
  // What lies past the file's end stays the kernel's, and raises SIGBUS.
  const Range range = mapping.within(pages_at(mapping.start, status.st_size - offset));
  // Half a page is not worth the descriptors and the anchor that paging it would take.
  if (range.bytes() == kOsPageBytes) return;
  if (may_stay_unpaged(session, range.bytes())) {
    unpaged_bytes += range.bytes();
    Range* unused = std::ranges::find_if(unpaged, &Range::empty);
    if (unused == std::end(unpaged)) return;
    *unused = range;
    unpaged_count = std::max<size_t>(unpaged_count, unused - unpaged + 1);
    return;
  }
  // That tail is mapped by the descriptor that would give the range back, so that the kernel then
  // makes one mapping of both again. Closing it ends the program's record locks on the file.
  if (range != mapping && is_locked(fd)) {
    return note("a locked file that is mapped past its end could not be paged");
  }
  if (!anchor(mapping, fd, shared, writable))
    return note("a process has mapped too many files to page them all");
  const auto page = [&] {
    for (int attempt = 0; attempt < job::kMaxAttempts; ++attempt) {
      if (try_to_page(session, file, range)) return;
    }
  };
  run_apart(session, page, fd);
}

void forget_files(const Session& session, Range range) {
  for (Range& file : std::span(unpaged, unpaged_count)) {
    if (file.empty() || file.within(range) != file) continue;
    unpaged_bytes -= file.bytes();
    file = {};
  }
  if (release_anchors(range)) session.call(job::Call::Kind::forget_files, range);
}

void unpage_files(const Session& session, Range range) {
  if (may_hold_paged_file(range)) session.call(job::Call::Kind::give_back, range);
}

void before_new_code(bool is_from_file) {
  if (is_from_file && process->control != nullptr) ++process->control->loads_of_code;
  await_open_barrier();
}

bool may_hold_paged_file(Range range) {
  return !range.empty() &&
         any_stretch(range, [](const auto& word, uint64_t bit) { return (word & bit) != 0; });
}

}  // namespace pagelend::agent
