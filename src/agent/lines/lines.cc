#include "agent/lines/lines.h"

#include <link.h>
#include <sys/mman.h>
#include <sys/resource.h>

#include "agent/base/apart.h"
#include "agent/base/clock.h"
#include "agent/base/libraries.h"
#include "agent/hooks/libc.h"
#include "agent/lines/code_patches.h"
#include "agent/lines/handlers.h"
#include "agent/lines/line_reader.h"
#include "agent/process.h"

namespace pagelend::agent {
namespace {

using job::Kind;
using lines::Layout;

constexpr uintptr_t kBase = Layout::kBase;
constexpr int kAnonymous = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE;

/// See `end_lines`.
constinit std::atomic<bool> has_ended = false;
/// A bit for each signal that has a handler.
constinit std::atomic<uint64_t> handled_signals = 0;
/// Those whose handlers are known to end the process.
constinit std::atomic<uint64_t> ends_on = 0;
/// From the mapping of the seats until the patches are out. A forked child inherits it.
constinit std::atomic<bool> has_window = false;
/// How often patches have come out, and after how many of those all threads were seen outside the
/// stubs.
constinit std::atomic<uint64_t> removals = 0;
constinit std::atomic<uint64_t> left_after = 0;

/// How often the stubs of earlier daemons are still to be looked at, and from which second on.
constinit std::atomic<int> looks_left = 0;
constinit std::atomic<long> next_look = 0;
constexpr long kSecondsForLook = 3;

constinit uintptr_t stack_top = 0;
/// See `note_new_stack`.
constinit std::atomic<uintptr_t> end_of_new_stack = 0;

rlim_t limit_of(int resource) {
  rlimit limit{};
  sys(SYS_prlimit64, 0, resource, nullptr, &limit);
  return limit.rlim_cur;
}

bool has_address_limit() {
  return limit_of(RLIMIT_AS) != RLIM_INFINITY || limit_of(RLIMIT_DATA) != RLIM_INFINITY;
}

/// What the main stack may grow into.
Range stack_room() {
  constexpr rlim_t kMostBytes = rlim_t{1} << 40U;
  return {stack_top - std::min(limit_of(RLIMIT_STACK), kMostBytes), stack_top};
}

__attribute__((constructor)) void find_stack() {
  stack_top = reinterpret_cast<uintptr_t>(__builtin_frame_address(0));
}

// Zeros are an empty window. Without a descriptor, that is what it maps.
bool map_part(size_t offset, size_t bytes, int protection, int fd) {
  const Range range = pages_at(line_reader.base + offset, bytes);
  const int flags = MAP_FIXED | (fd < 0 ? kAnonymous : MAP_SHARED);
  return !failed(sys(SYS_mmap, range.start, range.bytes(), protection, flags, fd, 0)) &&
         !failed(advise(range, MADV_DONTDUMP)) && !failed(advise(range, job::kNeverPagedAdvice));
}

bool map_seats(int fd) {
  return map_part(Layout::kSeats, sizeof(lines::Seats), PROT_READ | PROT_WRITE, fd);
}

void unmap_window() {
  if (!has_window) return;
  if (remove_patches()) ++removals;
  line_reader.is_mapped() = 0;
  map_part(Layout::kWindow, sizeof(lines::Window), PROT_READ, -1);
  map_seats(-1);
  has_window = false;
}

// A child of a raw fork may have no agent's thread yet. If it has, only one of the two does this.
void forget_parents_window() {
  if (!process->lines.owns_window.exchange(true)) unmap_window();
}

bool may_be_in_stubs() { return left_after != removals; }

/// Holds off other threads that would take lines away, and waits until the patches are out.
class Pause {
 public:
  Pause() : lock_(process->lines.ending) {
    constexpr timespec kRest{.tv_nsec = 1'000'000};
    forget_parents_window();
    while (process->lines.is_serving || has_window) {
      if (is_orphan()) give_up_lines();
      if (has_window) line_reader.seats().wants_end = 1;
      sys(SYS_nanosleep, &kRest, nullptr);
    }
    const uint64_t removed = removals;
    if (may_be_in_stubs()) wait_until_stubs_are_left();
    left_after = removed;
  }

 private:
  const SignalsBlocked signals_;
  const ErrandsSession session_;
  const std::scoped_lock<Lock> lock_;
};

void remove_lines() {
  has_ended = true;
  const Pause pause;
  line_reader.base = 0;
  unmap_all_for_lines();
}

// A thread that forbids lines looks at `is_serving` next, so one of the two sees the other.
bool is_allowed() {
  return !has_ended && (handled_signals & ~ends_on) == 0 && _r_debug.r_state != r_debug::RT_DELETE;
}

bool reserve() {
  if (has_address_limit() || !hears_loader() || !can_watch_threads()) return false;
  if (line_reader.base != 0) return true;
  const Range own = pages_at(kBase, Layout::kOwnBytes);
  if (!map_for_lines(pages_at(kBase, Layout::kBytes), PROT_READ) ||
      failed(sys(SYS_mprotect, own.start, own.bytes(), PROT_READ | PROT_WRITE)) ||
      failed(advise(pages_at(kBase, Layout::kStacks), MADV_WIPEONFORK))) {
    return false;
  }
  advise(own, MADV_NOHUGEPAGE);
  line_reader.base = kBase;
  return true;
}

// A hook counts its change and then looks at `is_serving`, so one of the two sees the other.
bool wrap_ending_handlers() {
  if (ends_on == 0) return true;
  if (!sees_every_new_action()) return handled_signals == 0;
  if (process->open_signals.load().changes != 0) return false;
  wrap_handlers(ends_on);
  return true;
}

bool try_to_retire_stubs(uint32_t age) {
  const std::unique_lock lock(process->lines.ending, std::try_to_lock);
  return lock && retire_stubs(age);
}

// It gives the address that the answer has in `process`.
bool carry_out(const Link::Received& request, uintptr_t& address) {
  const uint64_t number = request.message.number;
  switch (request.message.kind) {
    case Kind::map_seats:
      try_to_retire_stubs(2);
      address = offset_of_scratch();
      if (number != Layout::kVersion || !reserve() || !wrap_ending_handlers() ||
          !map_seats(request.fd))
        return false;
      has_window = true;
      return true;
    case Kind::map_window:
      address = reinterpret_cast<uintptr_t>(&use_lines);
      if (!has_window || request.fd < 0 ||
          !map_part(Layout::kWindow, sizeof(lines::Window), PROT_READ, request.fd)) {
        return false;
      }
      line_reader.is_mapped() = 1;
      return true;
    case Kind::map_stub: {
      const Range stub = pages_at(number, Layout::kStubMappingBytes);
      return has_window && !stub.overlaps(stack_room()) &&
             map_for_lines(stub, PROT_READ | PROT_EXEC);
    }
    case Kind::set_patch:
      return has_window && place_patch(line_reader.window().known_patches()[number]);
    default:
      return false;
  }
}

void serve(const auto& work) {
  process->lines.is_serving = true;
  forget_parents_window();
  work();
  process->lines.is_serving = false;
}

}  // namespace

bool serve_lines(const Link& link, const Link::Received& request) {
  const Kind kind = request.message.kind;
  if (kind < Kind::map_seats || kind > Kind::unmap_window) return false;
  job::Message answer{.kind = Kind::lines_mapped};
  serve([&] {
    if (kind == Kind::unmap_window) return unmap_window();
    if (kind == Kind::map_seats) ends_on = request.message.process;
    if (is_allowed() && carry_out(request, answer.process)) answer.number = line_reader.base;
  });
  sys(SYS_close, request.fd);
  link.send(answer);
  return true;
}

void give_up_lines() {
  serve(unmap_window);
  if (line_reader.base == 0 || has_ended) return;
  count_new_daemon();
  next_look = seconds() + kSecondsForLook;
  looks_left = 8;
}

// A short load has few places for a stub, and a daemon that finds them all taken asks for nothing.
void review_stubs() {
  if (looks_left == 0 || has_window || !is_allowed() || seconds() < next_look) return;
  next_look = seconds() + kSecondsForLook;
  --looks_left;
  serve([] {
    if (is_allowed() && try_to_retire_stubs(1)) looks_left = 0;
  });
}

void forget_inherited_lines() {
  forget_parents_window();
  left_after = removals.load();
}

void move_barred_lines(Range from, Range to) {
  if (from.start != to.start && line_reader.unreadable.overlaps(from))
    line_reader.unreadable.add(to);
}

void prepare_lines_for(Range range, int protection, int key) {
  if ((protection & PROT_READ) == 0 || key != -1) line_reader.unreadable.add(range);
  uintptr_t end = range.end;
  const bool is_stack = end_of_new_stack.compare_exchange_strong(end, 0);
  if ((protection & PROT_EXEC) != 0) before_executable_memory(is_stack);
}

void before_executable_memory(bool is_stack) {
  end_lines();
  if (!is_stack) end_runners_for_good();
}

void note_new_stack(Range stack) { end_of_new_stack = stack.end; }

void pause_lines() {
  if (process != nullptr && (process->lines.is_serving || has_window || may_be_in_stubs())) {
    const Pause pause;
  }
}

void end_lines() {
  has_ended = true;
  pause_lines();
}

void prepare_lines_for_signal(int number, sighandler_t handler) {
  if (number <= 0 || number >= NSIG) return;
  const uint64_t bit = uint64_t{1} << static_cast<unsigned>(number - 1);
  if (handler == SIG_DFL || handler == SIG_IGN) {
    handled_signals &= ~bit;
    if (process != nullptr && process->lines.is_serving && (ends_on & bit) != 0) pause_lines();
  } else {
    handled_signals |= bit;
    pause_lines();
  }
}

void fit_lines_to_limits() {
  if (process != nullptr && (process->lines.is_serving || line_reader.base != 0) &&
      (has_address_limit() || is_for_lines(stack_room()))) {
    remove_lines();
  }
}

WithoutLines::WithoutLines(Range range)
    : free_(range), scouts_(range.overlaps(Runner::kAddresses)) {
  if (is_for_lines(range) || has_patch_in(range)) remove_lines();
}

}  // namespace pagelend::agent
