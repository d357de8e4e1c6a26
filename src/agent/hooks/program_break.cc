#include "agent/hooks/program_break.h"

#include <sys/mman.h>

#include "agent/base/objects.h"
#include "agent/hooks/grant.h"
#include "agent/hooks/hooks.h"
#include "agent/hooks/libc.h"
#include "agent/hooks/locked_memory.h"
#include "agent/hooks/marks.h"
#include "agent/hooks/refusals.h"

// libc's record of the break, on which sbrk relies. It is weak, for the sake of musl.
// NOLINTNEXTLINE(*-reserved-identifier)
extern "C" __attribute__((weak, visibility("default"))) void* __curbrk;

namespace pagelend::agent {
namespace {

/// libc's brk moves the kernel's break in steps of this, which keeps the node's tables small.
constexpr size_t kBreakStepBytes = size_t{1} << 20U;
/// Where it has left that, or 0 if the program knows the kernel's break.
uintptr_t stepped_break = 0;
/// Only the kernel knows how far below this the break may go.
uintptr_t first_break = 0;

bool set_break(uintptr_t to) { return static_cast<uintptr_t>(sys(SYS_brk, to)) == to; }

Range pages_between(uintptr_t one_break, uintptr_t other) {
  return {round_up(std::min(one_break, other), kOsPageBytes),
          round_up(std::max(one_break, other), kOsPageBytes)};
}

// brk has no MAP_NORESERVE. So it grows by steps that the kernel grants, and each step's memory is
// replaced before the next can merge with it.
bool raise_break(uintptr_t from, uintptr_t to) {
  const Range added = pages_between(from, to);
  if (is_absurd(added.bytes())) return false;
  for (Range step{added.start, added.start}; step.end < added.end;) {
    step = added.within({step.end, step.end + kModestBytes});
    if (!set_break(std::min(step.end, to)) ||
        failed(sys(SYS_mmap, step.start, step.bytes(), PROT_READ | PROT_WRITE,
                   MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | MAP_FIXED, -1, 0))) {
      set_break(from);
      return false;
    }
  }
  return true;
}

bool move_break(const Session& session, uintptr_t from, uintptr_t to) {
  const Range between = pages_between(from, to);
  if (between.empty()) return set_break(to);
  const bool rises = to > from;
  if (rises && !is_absurd(between.bytes())) ask_for(session, between.bytes());
  const auto change = [=] { return (rises ? raise_break(from, to) : set_break(to)) ? 0 : -ENOMEM; };
  if (failed(session.change_layout(between, {}, change, may_be_sealed(between)))) return false;
  rises ? count_mapped(session, between) : count_unmapped(session, between);
  if (rises && !session.is_granted() && session.call(job::Call::Kind::map, between) != 0) {
    move_break(session, to, from);
    return false;
  }
  if (rises && locks_future()) lock_new_memory(session, between);
  return true;
}

// Raw calls move the kernel's break too. If one has moved it to just where it was, only libc's
// record shows that.
uintptr_t change_break(const Session& session, uintptr_t wanted, size_t step_bytes) {
  uintptr_t kernels = sys(SYS_brk, 0);
  const auto libcs = reinterpret_cast<uintptr_t>(__curbrk);
  const bool is_ahead = kernels == stepped_break && round_up(libcs, kBreakStepBytes) == kernels;
  const uintptr_t before = is_ahead ? libcs : kernels;
  if (first_break == 0) first_break = kernels;
  if (wanted == 0 || wanted > job::kEverywhere.end) return before;
  const uintptr_t ahead = round_up(wanted, step_bytes);
  if (wanted >= first_break && ahead != wanted && move_break(session, kernels, ahead)) {
    kernels = stepped_break = ahead;
    const Range freed = pages_between(wanted, std::clamp(before, wanted, ahead));
    // The C library counts on zeros when the break rises again, whatever a filter has refused.
    if (freed.empty() || !failed(discard(session, freed, MADV_DONTNEED_LOCKED))) return wanted;
  }
  if (!move_break(session, kernels, wanted)) {
    explain_refusal(-ENOMEM);
    return std::min(before, kernels);
  }
  stepped_break = 0;
  return wanted;
}

}  // namespace

long on_brk(uintptr_t wanted) { return static_cast<long>(change_break(Session(), wanted, 1)); }

long on_brk_in_steps(uintptr_t wanted) {
  const Session session;
  const uintptr_t now = change_break(session, wanted, kBreakStepBytes);
  __curbrk = reinterpret_cast<void*>(now);
  return static_cast<long>(now);
}

long on_brk_of_libc(uintptr_t wanted) {
  return static_cast<uintptr_t>(on_brk_in_steps(wanted)) < wanted ? -ENOMEM : 0;
}

void redirect_break_of_ucx() {
  const Jump jump = jump_to(reinterpret_cast<void*>(on_brk));
  for (const link_map* object = &program_object(); object != nullptr; object = object->l_next) {
    if (std::strstr(object->l_name, "/libucm") == nullptr) continue;
    const Elf64_Sym* function = find_definition(*object, "ucm_brk_syscall");
    if (function == nullptr || function->st_size < jump.size()) continue;
    auto* code = static_cast<Jump*>(address_of(*object, *function));
    if (*code != jump) write_code(code, jump.data(), jump.size());
  }
}

}  // namespace pagelend::agent
