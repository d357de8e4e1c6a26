#include "pager/jobs/agent_link.h"

#include <sys/syscall.h>

#include <csignal>

#include "pager/files/mapped_file.h"
#include "pager/linux/proc_maps.h"
#include "pager/linux/proc_threads.h"
#include "pager/paging/loader.h"

namespace pagelend::pager {
namespace {

/// A silent agent is given this long, unless its process is seen to be stopped.
constexpr Duration kMaxSilence = 1s;
constexpr Duration kLookInterval = 20ms;
constexpr Duration kRestWhenFruitless = 1s;
/// Each with its rest. One round takes milliseconds, and may fail for a reason that passes.
constexpr size_t kMaxFruitlessRounds = 5;
constexpr Duration kRestWhenSpared = 100ms;
constexpr size_t kMaxSparedPages = (size_t{64} << 20U) / kPageBytes;

}  // namespace

AgentLink::AgentLink(JobContext& job, AddressSpace& space, Evictor& evictor, Userfault& userfault,
                     std::unique_ptr<Channel> channel, uint64_t process, Hooks hooks)
    : job_(job),
      space_(space),
      evictor_(evictor),
      userfault_(userfault),
      channel_(std::move(channel)),
      pidfd_(open_process(channel_->peer().pid)),
      orders_(job.node.timers(), *channel_, process),
      hooks_(std::move(hooks)),
      work_(job.node.timers(), [this] { work(); }),
      silence_(job.node.timers(), [this] { on_silence(); }),
      unpark_(job.node.timers(), [this] { unpark(); }) {
  channel_->set_handler([this](Parcel* parcel) { on_message(parcel); });
  if (space_.residency().parked()) unpark_.soon();
  const auto charged = lifetime_.guard([this](void* /*none*/) {
    is_charged_ = true;
    let_program_start();
  });
  space_.residency().charge_inherited(0, {nullptr, charged});
  send_lifeline();
}

AgentLink::~AgentLink() { count_stuck(0); }

// A forked child could copy every page that it has, so it waits until all of them are charged. Its
// agent evicts meanwhile.
void AgentLink::let_program_start() {
  if (!is_charged_ || !parked_files_) return;
  channel_->send({.kind = job::Kind::accepted}, {}, *std::exchange(parked_files_, {}));
}

void AgentLink::send_lifeline() {
  std::array<int, 2> ends{};
  must(socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()), "socketpair");
  const Fd theirs(ends[0]);
  lifeline_ = Fd(ends[1]);
  // A job must not be able to queue descriptors that we would have to close.
  shutdown(lifeline_.get(), SHUT_RD);
  channel_->send({.kind = job::Kind::lifeline}, {}, theirs.get());
}

void AgentLink::hold(bool held) {
  if (std::exchange(held_, held) && !held) wake();
}

void AgentLink::give_back(Range range, std::function<void()> done) {
  giving_back_ = true;
  if (done) {
    to_give_back_ = range;
    given_back_ = std::move(done);
  }
  wake();
}

void AgentLink::give_back_written(uintptr_t address) {
  written_ = address;
  give_back({}, {});
}

void AgentLink::borrow(std::function<void()> lent) {
  borrower_ = std::move(lent);
  wake();
}

void AgentLink::end_loan() {
  is_lent_ = false;
  wake();
}

void AgentLink::post_stand_in(int image) {
  orders_.post(job::Kind::stand_in, {}, {}, image);
  posted_ = job_.node.now();
  silence_.start_in(kLookInterval);
}

// The pid is that of whoever connected, which may have been long ago. A process that is spared
// here is killed by its agent, once the channel closes.
void AgentLink::kill() {
  if (!belongs_to(channel_->peer().pid, job_.user)) return;
  syscall(SYS_pidfd_send_signal, pidfd_.get(), SIGKILL, nullptr, 0);
}

void AgentLink::on_message(Parcel* parcel) {
  if (parcel == nullptr) return hooks_.ended(orders_.finish());
  if (parcel->message.kind == job::Kind::fork_gate) {
    if (!is_userfaultfd(parcel->fd.get())) return job_.fail("no userfaultfd reached the node");
    thread_ = static_cast<pid_t>(parcel->message.process);
    wake();
    parked_files_ = hooks_.fork_gate(std::move(parcel->fd), parcel->message.number);
    return let_program_start();
  }
  if (parcel->message.kind == job::Kind::lines_mapped) return hooks_.lines_mapped(parcel->message);
  if (parcel->message.kind == job::Kind::read_events) return hooks_.progressed();
  if (parcel->message.kind != job::Kind::done || !orders_.busy()) return;
  const bool was_silent = !silence_.running();
  silence_.cancel();
  if (was_silent) space_.residency().unpark();
  orders_.finish();
  hooks_.progressed();
  work();
}

void AgentLink::work() {
  if (orders_.busy() || held_ || is_lent_) return;
  if (evictor_.is_fruitless()) rest();
  if (!post_give_back()) {
    is_lent_ = borrower_ && thread_ != 0;
    if (is_lent_) return std::exchange(borrower_, {})();
    if (is_spared()) {
      park();
      return unpark_.start_in(kRestWhenSpared);
    }
    if (job_.node.cache.memory.frames_are_short()) return work_.start_in(kLookInterval);
    evictor_.post(orders_);
  }
  if (orders_.busy()) {
    posted_ = job_.node.now();
    silence_.start_in(kLookInterval);
  }
}

// Shells and the like stay able to start setuid programs.
bool AgentLink::is_spared() const {
  if (!orders_.needs_filter() || !evictor_.has_victims_unasked()) return false;
  const size_t pages = space_.residency().size();
  return pages <= kMaxSparedPages &&
         job_.node.parked_pages.total() + pages <= job_.quota.limit() / 16;
}

// Only the agent's own thread tells of a stop, since a ThreadHold stops all the others.
void AgentLink::on_silence() {
  const bool given_up =
      job_.node.now() - posted_ >= kMaxSilence || is_thread_stopped(channel_->peer().pid, thread_);
  if (!given_up) return silence_.start_in(kLookInterval);
  park();
  hooks_.progressed();
}

void AgentLink::rest() {
  park();
  unpark_.start_in(kRestWhenFruitless);
  const Residency& residency = space_.residency();
  count_stuck(residency.size());
  const bool crowds = residency.has_uncharged() || job_.stuck_pages > job_.quota.limit() / 2;
  if (crowds && evictor_.fruitless_rounds() >= kMaxFruitlessRounds) {
    job_.fail("over half of its memory is locked or pinned, or without access, and cannot leave");
  }
}

void AgentLink::count_stuck(size_t pages) {
  job_.stuck_pages += pages - std::exchange(stuck_pages_, pages);
}

// The kernel's event for the agent's mmap removes the areas. True if nothing may be evicted now.
bool AgentLink::post_give_back() {
  if (!giving_back_) return false;
  std::vector<Orders::Entry> batch;
  std::shared_ptr<MappedFile> file;
  for (const Area& area : space_.areas().within(job::kEverywhere)) {
    if (!area.file || (file && area.file != file)) continue;
    if (!area.file->is_wanted() && !area.range.overlaps(to_give_back_) &&
        !area.range.contains(written_))
      continue;
    file = area.file;
    const auto task = area.shared ? job::Order::Task::map_shared : job::Order::Task::map_private;
    batch.push_back({area.range, area.offset, task});
    if (batch.size() == job::Control::kMaxOrders) break;
  }
  if (batch.empty()) {
    giving_back_ = threads_are_held_ = false;
    thread_hold_.reset();
    to_give_back_ = {};
    written_ = 0;
    if (given_back_) std::exchange(given_back_, {})();
    return false;
  }
  if (!hold_threads()) return true;
  if (!std::ranges::all_of(batch,
                           [&](const auto& order) { return userfault_.watches(order.range); })) {
    job_.fail("a mapped file was replaced unseen, and could not go back to the kernel");
    return true;
  }
  const auto settle = [this](const Orders::Entry& /*order*/, Orders::State state) {
    if (state == Orders::State::kept) job_.fail("a mapped file could not go back to the kernel");
  };
  orders_.post(job::Kind::give_back, std::move(batch), settle, file->fd());
  return true;
}

// True once our tables are the kernel's, and no thread but the agent's can change that.
bool AgentLink::hold_threads() {
  if (!thread_hold_ && thread_ != 0) {
    thread_hold_.emplace(job_.node.loop, job_.node.blocking, channel_->peer(), thread_,
                         [this](bool held) {
                           threads_are_held_ = held;
                           if (held) return wake();
                           job_.fail(
                               "a mapped file must go back to the kernel, and the node cannot "
                               "trace the threads that "
                               "map it; is a debugger attached?");
                         });
  }
  if (!threads_are_held_) return false;
  if (!userfault_.has_event()) return true;
  work_.start_in(kRetryDelay);
  return false;
}

void AgentLink::park() {
  unpark_.cancel();
  orders_.recall(job::kEverywhere);
  evictor_.keep_all();
  space_.residency().park();
}

void AgentLink::unpark() {
  count_stuck(0);
  space_.residency().unpark();
  hooks_.progressed();
}

}  // namespace pagelend::pager
