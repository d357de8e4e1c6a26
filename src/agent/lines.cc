#include "agent/lines.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <cstring>

#include "agent/line_reader.h"

namespace pagelend::agent {
namespace {

using job::Kind;
using lines::Layout;

/// Far from where the kernel puts mappings, so that the window never takes a place that the program
/// has just unmapped and means to map again.
constexpr uintptr_t kPreferredBase = uintptr_t{0x2a5d} << 32U;
constexpr int kAnonymous = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE;

/// The program makes or changes code, which it might copy from patched code.
constinit std::atomic<bool> handles_code = false;
/// The window may be there while `is_mapped` is 0, which is how a child knows that it is not its
/// own.
constinit std::atomic<bool> has_window = false;

bool reserve() {
  if (line_reader.base != 0) return true;
  const long base = sys(SYS_mmap, kPreferredBase, Layout::kBytes, PROT_READ, kAnonymous, -1, 0);
  if (failed(base)) return false;
  const Range own = pages_at(base + Layout::kOwnPage, 1);
  if (failed(sys(SYS_mprotect, own.start, own.bytes(), PROT_READ | PROT_WRITE)) ||
      failed(advise(own, MADV_WIPEONFORK))) {
    sys(SYS_munmap, base, Layout::kBytes);
    return false;
  }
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

void unmap_window() {
  if (line_reader.base == 0) return;
  line_reader.is_mapped() = 0;
  map_part(Layout::kWindow, sizeof(lines::Window), PROT_READ, -1);
  map_seats(-1);
  has_window = false;
}

// A thread that sets `handles_code` looks at `is_mapped` next, so one of the two sees the other.
bool map_window(int fd) {
  has_window = true;
  if (!map_part(Layout::kWindow, sizeof(lines::Window), PROT_READ, fd)) return false;
  line_reader.is_mapped() = 1;
  return !handles_code;
}

bool map_stub(uintptr_t address) {
  return sys(SYS_mmap, address, Layout::kStubMappingBytes, PROT_READ | PROT_EXEC,
             kAnonymous | MAP_FIXED_NOREPLACE, -1, 0) == static_cast<long>(address);
}

void bar_lines(Range range) {
  const size_t place = line_reader.barred_count++;
  if (place >= line_reader.barred.size()) return;
  line_reader.barred[place].start = range.start;
  line_reader.barred[place].end = range.end;
}

bool is_mapped() { return line_reader.base != 0 && line_reader.is_mapped() != 0; }

// A short load's jump ends in the instructions that follow it.
bool has_patch_in(Range range) {
  return is_mapped() &&
         std::ranges::any_of(line_reader.window().known_patches(), [&](const lines::Patch& patch) {
           return range.overlaps({patch.address, patch.address + lines::Patch::kMaxBytes});
         });
}

// If that fails, the stubs stay, and find nothing absent.
void take_out_patches() {
  const long memory = sys(SYS_open, "/proc/self/mem", O_RDWR | O_CLOEXEC);
  for (const lines::Patch& patch : line_reader.window().known_patches()) {
    uint8_t code[lines::Patch::kMaxBytes];
    if (sys(SYS_pread64, memory, code, patch.length, patch.address) == patch.length &&
        std::memcmp(code, patch.patched.data(), patch.length) == 0) {
      sys(SYS_pwrite64, memory, patch.original.data(), patch.length, patch.address);
    }
  }
  sys(SYS_close, memory);
}

}  // namespace

bool serve_lines(const Link& link, const Link::Received& request) {
  bool done = false;
  switch (request.message.kind) {
    case Kind::map_seats:
      done = request.fd >= 0 && !handles_code && reserve() && map_seats(request.fd);
      break;
    case Kind::map_window:
      done = request.fd >= 0 && line_reader.base != 0 && map_window(request.fd);
      break;
    case Kind::map_stub:
      done = map_stub(request.message.number);
      break;
    case Kind::unmap_window:
      unmap_window();
      break;
    default:
      return false;
  }
  sys(SYS_close, request.fd);
  link.send({.kind = Kind::lines_mapped,
             .process = reinterpret_cast<uintptr_t>(&read_from_lines),
             .number = done ? line_reader.base.load() : 0});
  return true;
}

void move_barred_lines(Range from, Range to) {
  if (from.start != to.start && line_reader.bars(from)) bar_lines(to);
}

void prepare_lines_for(Range range, int protection, int key) {
  if ((protection & PROT_READ) == 0 || key != -1) bar_lines(range);
  if ((protection & PROT_EXEC) != 0 || has_patch_in(range)) end_lines();
}

void end_lines() {
  constexpr timespec kPause{.tv_nsec = 1'000'000};
  handles_code = true;
  while (is_mapped()) {
    line_reader.seats().wants_end = 1;
    sys(SYS_nanosleep, &kPause, nullptr);
  }
}

void forget_inherited_lines() {
  if (!has_window || is_mapped()) return;
  take_out_patches();
  unmap_window();
}

}  // namespace pagelend::agent
