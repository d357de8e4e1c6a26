#include "agent/files/files.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <optional>
#include <span>

#include "agent/base/apart.h"
#include "agent/base/proc_file.h"
#include "agent/files/anchors.h"
#include "agent/files/index_reads.h"
#include "agent/files/offer.h"
#include "agent/files/open_indexes.h"
#include "agent/files/opened_files.h"
#include "agent/files/raw_reads.h"
#include "agent/files/stand_in.h"
#include "agent/hooks/grant.h"
#include "agent/hooks/raw_code.h"
#include "agent/hooks/split_remap.h"

namespace pagelend::agent {
namespace {

constexpr std::string_view kChanged = " may have changed since the job opened it as an index";

/// Locales and the like stay with the kernel, up to this much a process: they count as its code.
constexpr size_t kUnpagedBytes = size_t{1} << 20U;
size_t unpaged_bytes = 0;
/// Those that count no more once they are unmapped. An empty one is unused.
Range unpaged[1024];
/// None of them beyond these has been used.
size_t unpaged_count = 0;
/// Only then can the process have a checked copy.
bool has_replaced_a_file = false;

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

/// False if it could not be replaced.
bool map_in_place(const Session& session, const FileMapping& file, Range part, long fd) {
  const int flags = (file.flags & ~MAP_FIXED_NOREPLACE) | MAP_FIXED;
  const auto map = [part, flags, fd, protection = file.protection] {
    return map_at(part.start, part.bytes(), protection, flags, static_cast<int>(fd));
  };
  const long result = failed(fd) ? fd : session.change_layout(part, {}, map, true);
  sys(SYS_close, fd);
  return !failed(result);
}

enum class Outcome : uint8_t {
  done,
  /// The daemon has been replaced since the offer.
  forgotten,
  needs_copy,
  failed
};

/// `range` is the part of the mapping that the file has.
Outcome try_to_replace(const Session& session, FileMapping file, Range range, bool needs_copy) {
  const Range mapping = file.range;
  // The grant covers a writable mapping already.
  const Range unpaid =
      file.is_writable() && session.is_granted() ? pages_at(range.start, 1) : range;
  const auto fingerprint = file.opened.value_or(OpenedIndex{}).fingerprint;
  const Link::Received answer =
      offer(session, unpaid.bytes(),
            {static_cast<uint64_t>(file.offset), range.bytes(), needs_copy ? 1U : 0U, fingerprint},
            file.fd);
  const auto tell_of = [&](Range left) {
    return session.call(job::Call::Kind::leave_file, left) == -EAGAIN ? Outcome::forgotten
                                                                      : Outcome::done;
  };
  if (answer.message.kind != job::Kind::accepted) return Outcome::failed;
  const auto decided = static_cast<job::Mapping>(answer.message.number);
  const bool is_index = decided != job::Mapping::unpaid && decided != job::Mapping::kernels;
  // Without a seal, the node has taken the file as it was just then.
  if (file.opened &&
      (!is_index || (fingerprint == Sha256{} && cached_version(file.fd) != file.opened->version))) {
    end_job_about(file.fd, kChanged);
  }
  if (decided == job::Mapping::unpaid) {
    release_anchors(mapping);
    return Outcome::done;
  }
  expect_paged_file(mapping);
  if (decided == job::Mapping::kernels) return tell_of(unpaid);
  has_replaced_a_file = true;
  if (decided == job::Mapping::copy)
    return map_in_place(session, file, mapping, answer.fd) ? tell_of(range) : Outcome::failed;

  // What lies past the file's end raises SIGBUS, even if the file grows.
  if (range != mapping && !map_in_place(session, file, {range.end, mapping.end},
                                        sys(SYS_memfd_create, job::kCopyToEndName, MFD_CLOEXEC))) {
    return Outcome::needs_copy;
  }
  if (file.is_writable()) has_paged_a_writable_file = true;
  if (file.is_writable() || range != mapping) note_split();
  file.range = range;
  const long placed = place_stand_in(session, file, decided == job::Mapping::image);
  if (placed == -EAGAIN) return Outcome::forgotten;
  return placed == 0 ? Outcome::done : Outcome::needs_copy;
}

/// Whether a small file that is no index can stay without the node's hearing of it.
bool keep_quietly(const Session& session, Range range) {
  if (range.bytes() == kOsPageBytes) return true;
  if (!may_stay_unpaged(session, range.bytes())) return false;
  unpaged_bytes += range.bytes();
  Range* unused = std::ranges::find_if(unpaged, &Range::empty);
  if (unused == std::end(unpaged)) return true;
  *unused = range;
  unpaged_count = std::max<size_t>(unpaged_count, unused - unpaged + 1);
  return true;
}

}  // namespace

constinit std::atomic<bool> has_paged_a_file = false;
constinit std::atomic<bool> has_paged_a_writable_file = false;

// A read finds out whether a new status is harmless. If the node may have found another file than
// the descriptor reads, its pages will do only where the descriptor has the sealed bytes too. And
// at a fixed address, another thread may read the kernel's mapping before that is replaced.
std::optional<OpenedIndex> opened_index(int fd, uint64_t offset, size_t bytes, int flags) {
  const std::optional<Version> before = is_index(fd) ? opened_version(fd) : std::nullopt;
  const std::optional<Version> now = before ? cached_version(fd) : std::nullopt;
  if (!now || !may_be_same_file(fd, *before, *now)) return std::nullopt;
  if (now != before) IndexCopy(fd).check_part(0, 1);
  const std::optional<Opening> opening = [fd] {
    const HandlersWait waiter;
    return find_opening(fd);
  }();
  if (opening && opening->seal == 0 && opening->is_doubted) end_job_about(fd, kChanged);
  const bool may_be_seen = (flags & (MAP_FIXED | MAP_FIXED_NOREPLACE)) != 0 && may_have_threads();
  if (opening && (opening->is_doubted || may_be_seen))
    check_in_parts(fd, offset, std::min(offset + bytes, opening->version.file.size));
  return opening ? std::optional(OpenedIndex{opening->version, opening->fingerprint})
                 : std::nullopt;
}

void page_file(const Session& session, const FileMapping& file) {
  struct stat status{};
  if (failed(sys(SYS_fstat, file.fd, &status)) || !S_ISREG(status.st_mode) ||
      status.st_size <= file.offset) {
    return;
  }
  const bool only_reads = (sys(SYS_fcntl, file.fd, F_GETFL) & O_ACCMODE) == O_RDONLY;
  const Range range = file.range.within(pages_at(file.range.start, status.st_size - file.offset));
  const bool is_claimed = only_reads && (file.opened || is_named_or_sealed(session, file.fd));
  if (!is_claimed &&
      (!file.may_be_paged || (file.is_writable() && !only_reads) || keep_quietly(session, range))) {
    return;
  }
  const bool is_anchored = anchor(file.range, file.fd, file.is_shared(), file.is_writable());
  const bool may_be_paged = is_anchored && session.attach() && file.may_be_paged;
  if (!is_claimed && !may_be_paged) return void(release_anchors(file.range));
  const auto replace = [&] {
    bool needs_copy = !may_be_paged;
    for (int attempt = 0; attempt < job::kMaxAttempts; ++attempt) {
      const Outcome outcome = try_to_replace(session, file, range, needs_copy);
      if (outcome == Outcome::done) return;
      if (outcome == Outcome::failed) break;
      needs_copy |= outcome == Outcome::needs_copy;
    }
    if (is_claimed) end_job_about(file.fd, " could neither be paged nor copied for a mapping");
    release_anchors(file.range);
  };
  run_apart(session, replace, file.fd);
}

void forget_files(const Session& session, Range range) {
  for (Range& file : std::span(unpaged, unpaged_count)) {
    if (file.empty() || file.within(range) != file) continue;
    unpaged_bytes -= file.bytes();
    file = {};
  }
  if (release_anchors(range)) session.call(job::Call::Kind::forget_files, range);
}

void unpage_files(const Session& session, Range range, size_t growth) {
  if (!may_hold_paged_file(range)) return;
  if (has_paged_a_file && has_anchor_in(range)) note_split();
  session.call(job::Call::Kind::give_back, range, growth);
}

void tell_of_move(const Session& session, Range from, uintptr_t to) {
  if (!has_replaced_a_file || to == from.start || !has_anchor_in(from)) return;
  expect_paged_file(pages_at(to, from.bytes()));
  session.call(job::Call::Kind::forget_files, from, to);
}

// Only its name tells a copy that ends early from one that ends with its index.
void check_growth(const Session& session, Range added) {
  const Range last{added.end - kOsPageBytes, added.end};
  if (!has_replaced_a_file || !has_anchor_in(last) || !may_open_files()) return;
  run_apart(session, [last] {
    for_each_line("/proc/thread-self/maps", [last](std::string_view line) {
      if (!OwnMapping(line).range.overlaps(last)) return true;
      if (line.find(job::kPartialCopyName) != std::string_view::npos &&
          failed(advise(last, MADV_POPULATE_READ))) {
        end_job("it has enlarged a mapping of an index beyond the checked copy that it had got");
      }
      return false;
    });
  });
}

void before_new_code(bool is_from_file) {
  if (is_from_file && process->control != nullptr) ++process->control->loads_of_code;
  forget_searched_code(is_from_file);
  await_open_barrier();
}

bool may_hold_paged_file(Range range) {
  return !range.empty() &&
         any_stretch(range, [](const auto& word, uint64_t bit) { return (word & bit) != 0; });
}

}  // namespace pagelend::agent
