#include "heap/link/agent_link.h"

#include <immintrin.h>

#include "heap/linux/proc_threads.h"
#include "heap/paging/chunk_content.h"
#include "os/inherit_descriptor.h"
#include "os/task_limits.h"

namespace pagelend::pager {
namespace {

/// A process that goes on evicting keeps its buffer, and its agent's tracer if it is stopped.
constexpr Duration kTimeUntilRest = 500ms;
/// An agent that is this slow with a batch may be stopped.
constexpr Duration kFirstLook = 10ms;
constexpr Duration kMaxLookInterval = 500ms;
/// A move takes about 10 µs. An agent that needs much longer has lost its core.
constexpr Duration kLongestWaitForMove = 30us;
/// A thread may be waiting inside fork for evictions, which need the agent and perhaps a lock that
/// a waiting hook has. So the barrier gives way. The next try is longer, in case the machine is
/// busy.
constexpr Duration kFirstPatience = 100ms;
constexpr Duration kMaxPatience = 3s;
constexpr Duration kPauseBetweenTries = 50ms;
/// Many times kRetryDelay, so that the pages which the kernel has refused get in.
constexpr Duration kCalmTime = 1ms;

constexpr const char* kBrokenLatch = "its userfaultfd does not work";
constexpr const char* kUnseenReplacement =
    "the node was replacing a mapping, and /proc/PID/wchan does not show whose unmap the "
    "kernel reports; run the daemon as root, on a kernel with symbols";

Fd inherited(const kept::Found<kept::Agent>* earlier, size_t place) {
  return earlier != nullptr ? inherit_descriptor(*earlier, (*earlier)->descriptors.at(place))
                            : Fd();
}

job::Order::Task task_for(const Area& file) {
  using Task = job::Order::Task;
  if (file.shared) return Task::map_shared;
  return file.writable ? Task::map_writable : Task::map_private;
}

// Each costs about a millisecond, and the process two mappings, so they grow.
Range blocks_around(Range range, size_t earlier_copies) {
  if (range.empty()) return {};
  const size_t bytes = size_t{64} << (10U + std::min<size_t>(earlier_copies / 256, 16));
  range = range.within(job::kEverywhere);
  return {round_down(range.start, bytes), round_up(range.end, bytes)};
}

Area joined(const std::vector<Area>& run) {
  Area all = run.front();
  all.range.end = run.back().range.end;
  return all;
}

}  // namespace

AgentLink::AgentLink(EventLoop& loop, BlockingPool& blocking, JobStatus& status,
                     AddressSpace& space, Paging& paging, Userfault& userfault,
                     std::unique_ptr<Channel> channel, uint64_t process, Listener& listener,
                     const kept::Found<kept::Agent>* earlier)
    : blocking_(blocking),
      status_(status),
      space_(space),
      paging_(paging),
      userfault_(userfault),
      channel_(std::move(channel)),
      process_(channel_->process()),
      control_(inherited(earlier, 1)),
      listener_(listener),
      code_({blocking, process_.user()}, process_, control_.get()),
      barrier_(control_.get().barrier),
      patience_(kFirstPatience),
      give_way_(loop.timers(), [this] { give_way(); }),
      try_again_(loop.timers(), [this] { wake(); }),
      await_calm_(loop.timers(), [this] { await_calm(); }),
      look_for_stop_(loop.timers(), [this] { look_for_stop(); }),
      rest_(loop.timers(),
            [this] {
              control_.free_buffer();
              lone_agent_.reset();
              lone_hook_.reset();
            }),
      await_replacement_(loop.timers(), [this] { await_replacement(); }),
      open_fork_latch_(loop.timers(), [this] { open_fork_latch(); }) {
  channel_->set_handler([this](Parcel* parcel) { on_message(parcel); });
  space_.residency().charge_inherited(0, hold_program());
  const job::Stripes stripes = control_.get().stripes = userfault.blocking().stripes();
  if (earlier != nullptr) {
    thread_ = (*earlier)->thread;
    process_.set_agent_thread(thread_);
  } else {
    channel_->send({.kind = job::Kind::control, .process = process}, {}, control_.fd());
    for (size_t lane = 0; lane < stripes.lanes; ++lane) {
      channel_->send({.kind = job::Kind::lane, .number = lane}, {},
                     userfault.blocking().lanes()[lane].fd());
    }
  }
  paging_.attach(control_.get(), *this);
}

// Daemons that died while taking over may have asked too, so the number is new each time.
void AgentLink::resume(int parked_files) {
  control_.get().resuming = resuming_ =
      static_cast<uint64_t>(Time::clock::now().time_since_epoch().count());
  paging_.evictor().resume();
  channel_->send({.kind = job::Kind::resume, .number = resuming_});
  look_for_stop_.start_in(next_look_ = kFirstLook);
  driver().await_batch();
  finish_attaching(parked_files);
}

void AgentLink::open_fork_latch() {
  if (!new_latch_) return;
  auto [latch, page] = *new_latch_;
  const std::optional<bool> is_watched = latch.watch({page, page + kOsPageBytes});
  if (!is_watched)
    return open_fork_latch_.start_in(next_glance_ = std::min(2 * next_glance_, kLongestRetryDelay));
  new_latch_.reset();
  *is_watched ? finish_attaching(listener_.open_fork_latch(latch))
              : fail_unless_dying(kBrokenLatch);
}

// Until now the agent would start again if the daemon died, so it has been given no work.
void AgentLink::finish_attaching(int parked_files) {
  const auto [process, latch] = listener_.kept_parts();
  record_ = {process, {{channel_->fd(), control_.fd(), -1, latch, process_.fd()}, thread_}};
  parked_files_ = parked_files;
  wake();
  let_program_start();
}

std::shared_ptr<void> AgentLink::hold_program() {
  ++program_holds_;
  return {nullptr, lifetime_.guard([this](void* /*none*/) {
            --program_holds_;
            let_program_start();
          })};
}

// A forked child could copy every page that it has, so it waits until all of them are charged. Its
// agent evicts meanwhile.
void AgentLink::let_program_start() {
  if (program_holds_ > 0 || !parked_files_) return;
  channel_->send({.kind = job::Kind::accepted}, {}, *std::exchange(parked_files_, {}));
}

void AgentLink::give_back(Range range, uint64_t growth, std::function<void()> done) {
  giving_back_ = true;
  to_give_back_ = range;
  growth_ = growth;
  given_back_ = std::move(done);
  wake();
}

void AgentLink::give_back_written(uintptr_t address) {
  giving_back_ = true;
  written_ = address;
  wake();
}

void AgentLink::on_message(Parcel* parcel) {
  if (parcel == nullptr) return listener_.agent_gone(orders().finish());
  if (parcel->message.kind == job::Kind::fork_latch) {
    if (!is_userfaultfd(parcel->fd.get())) return status_.fail("no userfaultfd reached the node");
    thread_ = static_cast<pid_t>(parcel->message.process);
    process_.set_agent_thread(thread_);
    new_latch_.emplace(std::move(parcel->fd), parcel->message.number);
    next_glance_ = kRetryDelay;
    return new_latch_->first.enable() ? open_fork_latch() : status_.fail(kBrokenLatch);
  }
  if (resuming_ != 0 && parcel->message.kind != job::Kind::read_events) {
    if (parcel->message.kind != job::Kind::resume || parcel->message.number != resuming_) return;
    control_.get().resuming = resuming_ = 0;
    release_hooks();
    return driver().batch_done();
  }
  if (parcel->message.kind == job::Kind::lines_mapped)
    return listener_.lines_mapped(parcel->message);
  if (parcel->message.kind == job::Kind::lane) return listener_.lane_made(*parcel);
  if (parcel->message.kind == job::Kind::read_events) return paging_.changes().apply();
  if (parcel->message.kind == job::Kind::done) driver().batch_done();
}

void AgentLink::start_batch(job::Kind kind, size_t first, size_t orders, int file) {
  last_batch_ = kind;
  rest_.cancel();
  look_for_stop_.start_in(next_look_ = kFirstLook);
  channel_->send({.kind = kind, .process = first, .number = orders}, {}, file);
}

void AgentLink::await_move() {
  using job::Control;
  const Time give_up = Time::clock::now() + kLongestWaitForMove;
  while ((control_.get().turn & (Control::kMoving | Control::kAwaited)) == Control::kMoving &&
         Time::clock::now() < give_up) {
    _mm_pause();
  }
  const bool replaces = orders().may_put_back() || (is_replacing() && orders().is_giving_back());
  if (replaces && !await_replacement_.running())
    await_replacement_.start_in(next_glance_ = kRetryDelay);
}

// The kernel does not say whose unmap it reports, and after a raw call's the agent's causes none.
// So the agent keeps its turn in `mmap`, and we end that only when it waits for an event of its
// own. If the kernel hides where it sleeps, nothing tells whose event is next.
void AgentLink::await_replacement() {
  const bool replaces = orders().is_giving_back() || orders().is_putting_back();
  if (!replaces && !orders().may_put_back()) return;
  if (replaces && process_.look(sleeping_place).starts_with("userfaultfd_")) {
    orders().accept_replacement();
    return paging_.changes().apply();
  }
  const auto sleeps_unseen = [](pid_t agent) {
    return status_line(agent, "State:\t").starts_with('D') && sleeping_place(agent).empty();
  };
  const Time now = Time::clock::now();
  if (next_glance_ < kFirstPatience || !process_.look(sleeps_unseen)) last_seen_ = now;
  if (now - last_seen_ > kMaxPatience) return fail_unless_dying(kUnseenReplacement);
  next_glance_ = std::min(2 * next_glance_, kFirstPatience);
  await_replacement_.start_in(next_glance_);
}

void AgentLink::batch_settled() {
  look_for_stop_.cancel();
  rest_.start_in(kTimeUntilRest);
}

bool AgentLink::has_other_work() { return !record_ || post_give_back(); }

bool AgentLink::may_hire() { return has_plenty_of_tasks(process_.pid()); }

// A stop counts only if the node cannot make the agent run.
bool AgentLink::is_stopped() const {
  const bool is_refused = lone_agent_ && lone_agent_->state() == LoneThread::State::refused;
  return process_.look([is_refused](pid_t agent) {
    return pagelend::is_stopped(agent) && (is_refused || has_foreign_tracer(agent));
  });
}

uint64_t AgentLink::waits() const {
  return process_.look([](pid_t agent) {
    return std::strtoull(status_line(agent, "voluntary_ctxt_switches:").c_str(), nullptr, 10);
  });
}

// A stopped process would otherwise keep its pages, and its files, from everybody else.
void AgentLink::look_for_stop() try {
  look_for_stop_.start_in(next_look_ = std::min(2 * next_look_, kMaxLookInterval));
  const BlockingCalls blocking(blocking_, process_.user());
  const auto runs = [](const std::optional<LoneThread>& lone) {
    return lone && lone->state() == LoneThread::State::running;
  };
  if (runs(lone_agent_)) {
    if (!runs(lone_hook_)) lone_hook_.emplace(blocking, process_, control_.get().hook_stack);
    return;
  }
  const auto needs_help = [](pid_t agent) {
    return pagelend::is_stopped(agent) && tracer_of(agent) == 0;
  };
  if (process_.look(needs_help)) lone_agent_.emplace(blocking, process_);
} catch (const std::system_error&) {
  // No thread can be started at present, and the next look tries again.
  lone_agent_.reset();
}

std::vector<Area> AgentLink::first_run_in(Range range) const {
  std::vector<Area> run;
  for (const Area& area : space_.areas().within(range)) {
    if (run.empty() && !area.file) continue;
    if (!run.empty() && (area.file != run.back().file || area.range.start != run.back().range.end ||
                         area.offset != run.back().offset + run.back().range.bytes())) {
      break;
    }
    run.push_back(area);
    if (run.size() == job::Control::kMaxOrders) break;
  }
  return run;
}

// A copy that has been begun is finished, whatever is asked for meanwhile, unless its place
// changes.
std::vector<Area> AgentLink::next_to_give_back() {
  if (copy_) {
    std::vector<Area> run = first_run_in(copied_.range);
    if (!run.empty() && joined(run).range == copied_.range && run[0].file == copied_.file &&
        run[0].offset == copied_.offset) {
      return run;
    }
    copy_.reset();
  }
  copied_ = {};
  for (const Range wanted : {to_give_back_, Range{written_, written_ + (written_ != 0 ? 1 : 0)}}) {
    const std::vector<Area> exact = first_run_in(wanted);
    if (exact.empty()) continue;
    // Other mappings in those blocks stay as they are.
    Range blocks = blocks_around(joined(exact).range, copies_made_);
    blocks.start = std::max(blocks.start, space_.areas().find(exact[0].range.start)->range.start);
    return first_run_in(blocks);
  }
  return {};
}

// A mapping that grows once often grows again, so a short rest of the file is copied too.
void AgentLink::start_copy(const std::vector<Area>& run) {
  constexpr uint64_t kShortRestBytes = uint64_t{4} << 20U;
  copied_ = joined(run);
  FilePart part{copied_.offset, copied_.range.bytes()};
  if (growth_ > 0 && copied_.range.end >= to_give_back_.end)
    part.bytes += std::min(growth_, copied_.file->bytes());
  if (growth_ > 0 && copied_.file->bytes() <= part.offset + part.bytes + kShortRestBytes)
    part.bytes = copied_.file->bytes();
  copy_ = copied_.file->copy(part, [this] { wake(); });
}

// The kernel's event for the agent's mmap removes the areas. True if nothing may be evicted now.
bool AgentLink::post_give_back() {
  if (!giving_back_) return false;
  const std::vector<Area> run = next_to_give_back();
  if (run.empty()) {
    giving_back_ = false;
    release_hooks();
    to_give_back_ = {};
    growth_ = written_ = 0;
    if (given_back_) std::exchange(given_back_, {})();
    return false;
  }
  if (!copy_) {
    release_hooks();
    start_copy(run);
  }
  if (!copy_->is_done() || try_again_.running()) return false;
  if (!are_hooks_still(Need::may_pass)) return true;
  std::vector<Orders::Entry> batch;
  for (const Area& area : run) {
    batch.push_back({area.range, area.offset - copied_.offset, task_for(area)});
    const std::optional<bool> is_watched = userfault_.watches(area.range);
    if (is_watched == true) continue;
    is_watched ? fail_unless_dying(
                     "a mapped file was replaced unseen, and could not go back to the kernel")
               : driver().wake_in(kRetryDelay);
    return true;
  }
  listener_.giving_back(std::exchange(copied_, {}).range, copy_->charge());
  ++copies_made_;
  const std::unique_ptr<ChunkContent::Copy> copy = std::move(copy_);
  const auto settle = [this](const Orders::Entry& /*order*/, Orders::State state) {
    if (state == Orders::State::kept)
      fail_unless_dying("a mapped file could not go back to the kernel");
  };
  orders().post(job::Kind::give_back, std::move(batch), settle, copy->fd());
  driver().await_batch();
  return true;
}

void AgentLink::make_calm() {
  if (paging_.changes().is_restless()) lock_jam_.apply();
  if (!await_calm_.running()) await_calm_.soon();
}

// A batch of evictions may be waiting for a lock of a hook's thread, so the barrier stays closed
// only while it is in use. Beside raw calls it would hardly ever open, and the jam slows hooks too.
void AgentLink::await_calm() {
  if (paging_.changes().needs_calm() && !lock_jam_.is_applied()) {
    if (!try_again_.running()) are_hooks_still(Need::must_wait);
    await_calm_.start_in(kCalmTime);
  } else if (!is_replacing()) {
    release_hooks();
    wake();
  }
}

// An earlier daemon may have given the agent such work.
bool AgentLink::is_replacing() {
  return resuming_ != 0 || (orders().busy() && last_batch_ == job::Kind::give_back);
}

// True once our tables are the kernel's, and no hook can change that. A file need not wait for ever
// for a stopped hook or for raw calls without a pause, since an unmap that meets it is found out.
bool AgentLink::are_hooks_still(Need need) {
  const Time now = Time::clock::now();
  if (!barrier_.is_closed()) {
    barrier_.close();
    closed_at_ = now;
  }
  const bool is_busy = barrier_.has_hook_inside() || userfault_.has_event();
  if ((is_busy && (need == Need::must_wait || patience_ < kMaxPatience)) ||
      !paging_.changes().empty()) {
    if (!give_way_.running()) give_way_.start_in(patience_);
    driver().wake_in(kRetryDelay + std::min(now - closed_at_, kFirstPatience) / 16);
    return false;
  }
  give_way_.cancel();
  if (!is_busy) patience_ = kFirstPatience;
  return true;
}

void AgentLink::release_hooks() {
  give_way_.cancel();
  barrier_.open();
}

void AgentLink::give_way() {
  if (is_replacing()) return;
  release_hooks();
  patience_ = std::min(2 * patience_, kMaxPatience);
  try_again_.start_in(kPauseBetweenTries);
  wake();
}

void AgentLink::fail_unless_dying(const std::string& reason) {
  if (process_.is_alive()) status_.fail(reason);
}

}  // namespace pagelend::pager
