#include "agent/hooks/arena.h"

#include <sys/mman.h>

#include <utility>

#include "agent/filter/filters.h"
#include "agent/hooks/grant.h"
#include "agent/hooks/vacancies.h"

namespace pagelend::agent {
namespace {

using job::kArena;

/// malloc's least mapping, which realloc may grow to any size. No page can change its userfaultfd.
constexpr size_t kLeastBytes = size_t{128} << 10U;
/// More is a reservation, of which little will be used.
constexpr size_t kMostBytes = kArena.bytes() / 4;
constexpr size_t kHugeBytes = size_t{2} << 20U;

constinit bool places_all = false;
constinit bool is_open = false;
constinit Vacancies vacancies;

// The top is as random as the kernel's own choice, so a debugger sees the same addresses each time.
Range all_addresses() {
  constexpr size_t kSpread = size_t{1} << 40U;
  return {kArena.start, kArena.end - reinterpret_cast<uintptr_t>(process) % kSpread};
}

Vacancies& free_addresses() {
  if (!std::exchange(is_open, true)) vacancies.add(all_addresses());
  return vacancies;
}

struct Request {
  // A program's own filter may know no MAP_FIXED_NOREPLACE. A mere hint is the second best, since
  // the kernel may want room for a huge page behind it.
  long map(uintptr_t address) const {
    const int exactly = may_open_files() ? MAP_FIXED_NOREPLACE : 0;
    const long start = map_at(address, bytes, protection, flags | exactly, fd, offset);
    if (failed(start) || start == static_cast<long>(address)) return start;
    sys(SYS_munmap, start, bytes);
    return -EEXIST;
  }

  size_t bytes;
  int protection;
  int flags;
  int fd;
  uint64_t offset;
};

/// Gives what `map` has made of the first place that was not taken.
std::optional<long> place(size_t bytes, size_t unit, uintptr_t like, const auto& map) {
  constexpr int kMaxTries = 4;
  for (int tries = 0; tries < kMaxTries && bytes <= kMostBytes; ++tries) {
    const Range range = free_addresses().find(round_up(bytes, kOsPageBytes), unit, like);
    if (!job::is_in_arena(range)) break;
    const long start = map(range.start);
    if (failed(start) && start != -EEXIST) break;
    note_mapped(range);
    if (start != -EEXIST) return start;
  }
  return std::nullopt;
}

std::optional<long> place_like(Range like, size_t unit, const auto& map) {
  if (!kArena.contains(like.start) || like.empty()) return std::nullopt;
  return place(like.bytes(), unit, like.start, map);
}

// malloc's blocks start out at one address, so each that moves lies a unit from the last, and may
// need page tables of its own. No lanes come during a hook but by its Calls.
size_t unit_of_move(size_t bytes) {
  if (!may_have_lanes()) return bytes >= kHugeBytes ? kHugeBytes : kOsPageBytes;
  const size_t period = process->control != nullptr ? process->control->stripes.load().period() : 0;
  return period != 0 ? period : job::Stripes::kPeriod;
}

}  // namespace

void place_all_in_arena() { places_all = true; }

bool bears_guard() { return !makes_raw_calls && !makes_raw_remaps; }

bool uses_arena() { return places_all || bears_guard(); }

size_t used_of_arena() {
  const size_t all = all_addresses().bytes();
  return is_open ? all - std::min(all, vacancies.bytes()) : 0;
}

// Half of the kernel's usual limit on mappings is left to the program.
bool has_stripes_for(size_t bytes) {
  constexpr size_t kMostStripes = 32768;
  if (process->control == nullptr) return true;
  const job::Stripes stripes = process->control->stripes;
  return stripes.lanes <= 1 ||
         used_of_arena() / stripes.bytes() + bytes / stripes.bytes() <= kMostStripes;
}

// A child that could not be attached has its parent's.
bool may_have_lanes() {
  return (process->control != nullptr && process->control->stripes.load().lanes != 0) ||
         (is_arena_guarded() && !places_all);
}

// Generated code may count on being near the libraries, and a stack is mostly untouched.
long map_in_arena(uintptr_t address, size_t bytes, int protection, int flags, int fd,
                  uint64_t offset) {
  const bool gains =
      bytes >= kLeastBytes && (protection & PROT_EXEC) == 0 && (flags & MAP_STACK) == 0;
  const bool has_its_place = (flags & (MAP_FIXED | MAP_FIXED_NOREPLACE | MAP_32BIT)) != 0 ||
                             (address != 0 && !kArena.contains(address));
  if (!uses_arena() || !(gains || places_all) || has_its_place || !has_stripes_for(bytes))
    return map_at(address, bytes, protection, flags, fd, offset);
  const Request request{bytes, protection, flags, fd, offset};
  if (const Range hint = pages_at(round_down(address, kOsPageBytes), bytes); may_take(hint)) {
    if (const long start = request.map(hint.start); !failed(start)) return start;
  }
  // The kernel's rules, by which these can have huge pages.
  const bool is_anonymous = (flags & MAP_ANONYMOUS) != 0;
  const bool aligns = is_anonymous ? bytes % kHugeBytes == 0 : bytes >= kHugeBytes;
  const auto placed = place(bytes, aligns ? kHugeBytes : kOsPageBytes, is_anonymous ? 0 : offset,
                            [&](uintptr_t start) { return request.map(start); });
  return placed ? *placed : map_at(0, bytes, protection, flags, fd, offset);
}

std::optional<long> map_like(Range like, int protection, int flags, int fd, uint64_t offset) {
  const Request request{like.bytes(), protection, flags, fd, offset};
  return place_like(like, job::Stripes::kPeriod,
                    [&](uintptr_t address) { return request.map(address); });
}

// A limit on addresses may leave room for the growth alone. The kernel looks at that only once it
// has found the place free, and under the filter nobody else can take it.
std::optional<long> reserve_like(Range like) {
  const Request request{like.bytes(), PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0};
  return place_like(like, unit_of_move(like.bytes()), [&](uintptr_t address) {
    const long start = request.map(address);
    const bool stays_free = start == -ENOMEM && may_open_files() && is_arena_guarded();
    return stays_free ? static_cast<long>(address) : start;
  });
}

bool may_take(Range range) {
  const bool is_relied_on = is_arena_guarded() || may_have_lanes();
  return job::is_in_arena(range) && (!is_relied_on || free_addresses().contain(range));
}

long unmap(uintptr_t address, size_t bytes) {
  const long result = sys(SYS_munmap, address, bytes);
  if (!failed(result)) note_unmapped(pages_at(address, bytes));
  return result;
}

void note_mapped(Range range) {
  if (range.overlaps(kArena)) free_addresses().remove(range.within(kArena));
}

void note_unmapped(Range range) {
  if (range.overlaps(kArena)) free_addresses().add(range.within(kArena));
}

}  // namespace pagelend::agent
