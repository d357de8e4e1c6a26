#include "agent/evicting/stretches.h"

#include "abi/userfaultfd.h"
#include "agent/attaching/lanes.h"
#include "agent/base/proc_file.h"
#include "agent/filter/filters.h"
#include "agent/hooks/grant.h"
#include "agent/hooks/raw_code.h"
#include "agent/process.h"

namespace pagelend::agent {
namespace {

using job::Control;
using State = job::Stretch::State;

// A forked child inherits these with the pipes and the devices.
constinit std::atomic<uint32_t> objections = 0;
constinit std::atomic<bool> has_forgone = false;

// A batch looks at the objections under its lock.
void object() {
  ++objections;
  if (!is_arena_guarded() || process == nullptr || process->control == nullptr) return;
  const SignalsBlocked signals;
  between_evictions([] { return 0; });
}

// An event that has been read may not have been sifted yet, also by a daemon that has died since.
void await_readers(size_t lane) {
  constexpr timespec kPause{.tv_nsec = 10'000};
  constexpr int kYields = 50;
  const Control& control = *process->control;
  const auto await = [&](auto is_reading) {
    for (int tries = 0; is_reading() && !is_orphan(); ++tries)
      tries < kYields ? sys(SYS_sched_yield) : sys(SYS_nanosleep, &kPause, nullptr);
  };
  await([&] { return (control.lanes_turn >> lane & 1U) != 0; });
  await([&] { return (control.turn & Control::kReading) != 0; });
}

}  // namespace

WithoutStretches::WithoutStretches(Range range) : is_needed_(range.overlaps(job::kArena)) {
  if (is_needed_) object();
}

WithoutStretches::~WithoutStretches() {
  if (is_needed_) --objections;
}

void forgo_stretches() {
  if (!has_forgone) object();
  has_forgone = true;
}

// A raw call that met a stretch could end the job.
bool may_drop_stretches() {
  return objections == 0 && process->forks == 0 && is_arena_guarded() &&
         process->control->has_raw_changes == 0 && lacks_raw(job::RawCall::mprotect) &&
         may_open_files() && !may_have_pins();
}

// The request does nothing. It says ENOENT unless one watched mapping has it all, and EAGAIN while
// the lane has an event.
Dropped drop_stretch(Range range) {
  const size_t lane = process->control->stripes.load().lane_of(range.start);
  uffdio_continue nothing{.range = {range.start, range.bytes()}};
  if (sys(SYS_ioctl, process->lanes[lane], UFFDIO_CONTINUE, &nothing) != -EINVAL)
    return Dropped::nothing;
  job::Stretch& stretch = process->control->stretches[lane];
  stretch.range = range;
  stretch.state = State::announced;
  const long result = advise(range, MADV_DONTNEED);
  await_readers(lane);
  const State seen = stretch.state.exchange(State::none);
  if (seen == State::ambiguous) return Dropped::ambiguously;
  if (!failed(result)) return Dropped::all;
  // The kernel empties the start before it finds that a raw call has unmapped or locked the rest.
  // It empties nothing before it has reported that.
  return seen == State::heard ? Dropped::some : Dropped::nothing;
}

}  // namespace pagelend::agent
