#include "agent/lines.h"

#include <link.h>
#include <sys/mman.h>

#include "agent/code_patches.h"
#include "agent/libc.h"
#include "agent/line_reader.h"

namespace pagelend::agent {
namespace {

using job::Kind;
using lines::Layout;

/// Far from where the kernel puts mappings, so that the window never takes a place that the program
/// has just unmapped and means to map again.
constexpr uintptr_t kPreferredBase = uintptr_t{0x2a5d} << 32U;
constexpr int kAnonymous = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE;

/// See `end_lines`.
constinit std::atomic<bool> has_ended = false;
/// The window may be there while `is_mapped` is 0, which is how a child knows that it is not its
/// own.
constinit std::atomic<bool> has_window = false;

constinit bool is_loader_hooked = false;

bool is_mapped() { return line_reader.base != 0 && line_reader.is_mapped() != 0; }

/// Waits until the patches are out. The node searches the process's code before it patches again.
void pause_lines() {
  constexpr timespec kPause{.tv_nsec = 1'000'000};
  std::atomic_thread_fence(std::memory_order_seq_cst);
  while (is_mapped()) {
    line_reader.seats().wants_end = 1;
    sys(SYS_nanosleep, &kPause, nullptr);
  }
}

bool reserve() {
  is_loader_hooked = is_loader_hooked || hook_loader(pause_lines);
  if (!is_loader_hooked) return false;
  if (line_reader.base != 0) return true;
  const long base = sys(SYS_mmap, kPreferredBase, Layout::kBytes, PROT_READ, kAnonymous, -1, 0);
  if (failed(base)) return false;
  const Range own = pages_at(base, Layout::kOwnBytes);
  if (failed(sys(SYS_mprotect, own.start, own.bytes(), PROT_READ | PROT_WRITE)) ||
      failed(advise(own, MADV_WIPEONFORK))) {
    sys(SYS_munmap, base, Layout::kBytes);
    return false;
  }
  advise(own, MADV_NOHUGEPAGE);
  line_reader.base = base;
  return true;
}

// Zeros are an empty window. Without a descriptor, that is what it maps.
bool map_part(size_t offset, size_t bytes, int protection, int fd) {
  const Range range = pages_at(line_reader.base + offset, bytes);
  const int flags = MAP_FIXED | (fd < 0 ? kAnonymous : MAP_SHARED);
  return !failed(sys(SYS_mmap, range.start, range.bytes(), protection, flags, fd, 0)) &&
         !failed(advise(range, MADV_DONTDUMP));
}

bool map_seats(int fd) {
  return map_part(Layout::kSeats, sizeof(lines::Seats), PROT_READ | PROT_WRITE, fd);
}

// Where a patch cannot be taken out, its stub stays in use, and finds nothing absent.
void unmap_window() {
  if (line_reader.base == 0) return;
  for (const lines::Patch& patch : line_reader.window().known_patches()) set_patch(patch, false);
  line_reader.is_mapped() = 0;
  map_part(Layout::kWindow, sizeof(lines::Window), PROT_READ, -1);
  map_seats(-1);
  has_window = false;
}

// A thread that sets `has_ended`, or begins to unload, looks at `is_mapped` next, so one of the two
// sees the other.
bool map_window(int fd) {
  has_window = true;
  if (!map_part(Layout::kWindow, sizeof(lines::Window), PROT_READ, fd)) return false;
  line_reader.is_mapped() = 1;
  return !has_ended && _r_debug.r_state != r_debug::RT_DELETE;
}

bool map_stub(uintptr_t address) {
  return sys(SYS_mmap, address, Layout::kStubMappingBytes, PROT_READ | PROT_EXEC,
             kAnonymous | MAP_FIXED_NOREPLACE, -1, 0) == static_cast<long>(address);
}

bool has_patch_in(Range range) {
  return is_mapped() &&
         std::ranges::any_of(line_reader.window().known_patches(), [&](const lines::Patch& patch) {
           return range.overlaps({patch.address, patch.address + patch.span()});
         });
}

}  // namespace

bool serve_lines(const Link& link, const Link::Received& request) {
  bool done = false;
  switch (request.message.kind) {
    case Kind::map_seats:
      done = request.message.number == Layout::kVersion && !has_ended && reserve() &&
             map_seats(request.fd);
      break;
    case Kind::map_window:
      done = request.fd >= 0 && line_reader.base != 0 && map_window(request.fd);
      break;
    case Kind::map_stub:
      done = map_stub(request.message.number);
      break;
    case Kind::set_patch:
      done = is_mapped() && !has_ended &&
             set_patch(line_reader.window().known_patches()[request.message.number], true);
      break;
    case Kind::unmap_window:
      unmap_window();
      break;
    default:
      return false;
  }
  sys(SYS_close, request.fd);
  link.send({.kind = Kind::lines_mapped,
             .process = reinterpret_cast<uintptr_t>(&use_lines),
             .number = done ? line_reader.base.load() : 0});
  return true;
}

void move_barred_lines(Range from, Range to) {
  for (Barred* barred : {&line_reader.unreadable, &line_reader.unwritable}) {
    if (from.start != to.start && barred->overlaps(from)) barred->add(to);
  }
}

void prepare_lines_for(Range range, int protection, int key) {
  if ((protection & PROT_READ) == 0 || key != -1) line_reader.unreadable.add(range);
  if ((protection & PROT_WRITE) == 0) line_reader.unwritable.add(range);
  if ((protection & PROT_EXEC) != 0 || has_patch_in(range)) end_lines();
}

void end_lines() {
  has_ended = true;
  pause_lines();
}

void give_up_lines() { unmap_window(); }

void forget_inherited_lines() {
  if (has_window && !is_mapped()) unmap_window();
}

}  // namespace pagelend::agent
