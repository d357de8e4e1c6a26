#include "pager/jobs/mapping_hold.h"

#include <linux/futex.h>
#include <sys/syscall.h>

#include <climits>

#include "pager/lines/job_code.h"

namespace pagelend::pager {
namespace {

/// The search makes code resident, outside the node's limit. More is searched in its files.
constexpr size_t kMaxSearchedBytes = size_t{16} << 20U;
/// A hook that takes this long belongs to a stopped thread, or waits for a file server.
constexpr Duration kMaxWaitForHooks = 3s;
constexpr Duration kFirstLook = 50us;

// The agent's own stubs lack the mark of the hooks' mappings, or are marked as never paged.
bool may_be_generated(const KernelMapping& code) {
  return code.executable &&
         (code.writable || code.shared || (code.is_agents() && !code.has_flag("rr")));
}

}  // namespace

MappingHold::MappingHold(EventLoop& loop, BlockingCalls blocking, const ProcessHandle& process,
                         job::Control& control)
    : timers_(loop.timers()),
      blocking_(blocking),
      process_(process),
      control_(control),
      threads_(loop, blocking, process),
      await_hooks_(timers_, [this] { await_hooks(); }) {}

void MappingHold::hold(std::function<void(Grip)> done) {
  if (control_.gate.is_heeded == 0 || has_raw_calls_ || in_vain_ > kMaxWaitForHooks) {
    return threads_.hold(control_.finisher, [this, done = std::move(done)](Grip grip) {
      in_vain_ = {};
      done(grip);
    });
  }
  done_ = std::move(done);
  since_ = timers_.now();
  search_code();
}

void MappingHold::search_code() {
  if (std::exchange(is_searching_, true)) return;
  const uint32_t loads = control_.loads_of_code;
  const auto search = [process = process_, known = searched_, is_new = loads != searched_loads_] {
    const std::vector<job::Range> code = foreign_code(process, lines::Calls::remapping);
    if (!is_new && code == known && !code.empty()) return std::pair(code, true);
    return std::pair(code, bytes_of(code) > kMaxSearchedBytes
                               ? files_lack_calls(process, code, lines::Calls::remapping)
                               : lacks_calls(process, code, lines::Calls::remapping));
  };
  blocking_.fetch(search, lifetime_.guard([this, loads](const auto& found) {
    is_searching_ = false;
    searched_ = found.first;
    searched_loads_ = loads;
    has_raw_calls_ = !found.second;
    if (done_) go_on();
  }));
}

size_t MappingHold::searched_bytes() const {
  const size_t bytes = bytes_of(searched_);
  return bytes <= kMaxSearchedBytes ? bytes : 0;
}

bool MappingHold::lacks_raw_calls(const std::vector<KernelMapping>& mappings) const {
  return !has_raw_calls_ && control_.loads_of_code == searched_loads_ &&
         std::ranges::none_of(mappings, may_be_generated) &&
         foreign_code(mappings, lines::Calls::remapping) == searched_;
}

void MappingHold::go_on() {
  if (has_raw_calls_) return hold(std::exchange(done_, {}));
  set_gate(true);
  control_.loads_of_code == searched_loads_ ? await_hooks() : search_code();
}

void MappingHold::await_hooks() {
  if (control_.gate.changes != 0)
    return await_hooks_.start_in(kFirstLook + (timers_.now() - since_) / 8);
  in_vain_ = {};
  std::exchange(done_, {})(Grip::firm);
}

void MappingHold::release() {
  if (std::exchange(done_, {})) in_vain_ += timers_.now() - since_;
  await_hooks_.cancel();
  if (has_closed_gate_) set_gate(false);
  threads_.release();
}

void MappingHold::forget_earlier() {
  if (!has_closed_gate_) set_gate(false);
}

void MappingHold::set_gate(bool is_closed) {
  has_closed_gate_ = is_closed;
  control_.gate.is_closed = is_closed ? 1 : 0;
  if (!is_closed) syscall(SYS_futex, &control_.gate.is_closed, FUTEX_WAKE, INT_MAX);
}

}  // namespace pagelend::pager
