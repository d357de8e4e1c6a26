#include "launch/keeper.h"

#include <poll.h>
#include <sys/prctl.h>
#include <sys/signalfd.h>
#include <sys/wait.h>

#include <set>

#include "abi/span.h"
#include "heap/linux/datagrams.h"
#include "heap/linux/marked_processes.h"
#include "launch/descendants.h"
#include "launch/inheritance.h"
#include "launch/stops.h"
#include "os/descriptor_limit.h"
#include "os/notice.h"
#include "os/processes.h"

namespace pagelend {
namespace {

using job::Kind;
using pager::send_parcel;

constexpr int kForEver = -1;
/// Nothing tells of the end of a process that is no descendant, or that we may not kill.
constexpr int kLookMilliseconds = 100;
/// For processes that end just after the command, such as a `tee` of its output.
constexpr auto kGrace = std::chrono::milliseconds(100);
constexpr Duration kAnchorPatience = 1s;
constexpr timespec kAnchorInterval{.tv_nsec = 100'000};

bool are_runners(const std::vector<pid_t>& processes) {
  return std::ranges::all_of(
      processes, [](pid_t each) { return status_line(each, "Name:\t") == ahead::kRunnerName; });
}

}  // namespace

void Keeper::live(const std::function<Relay::Started()>& start) {
  prctl(PR_SET_CHILD_SUBREAPER, 1);
  // Whoever kills the job's process group, or all that is called pagelend, must miss us.
  prctl(PR_SET_NAME, kKeeperName);
  try {
    mounts_.emplace();
    started_ = start();
  } catch (const std::system_error& error) {
    fail(error.what());
  }
  setsid();
  kills_->listen();
  follow_command();
  kills_.reset();
  const bool stays = has_processes();
  if (stays) let_go_of_run();
  send_parcel(links_.run, {.kind = Kind::done, .number = stays ? 1U : 0U});
  if (stays) stay();
  _exit(0);
}

void Keeper::follow_command() {
  while (!exit_seen_ && failure_.empty()) {
    wait(continue_at_ == kNever ? kForEver : kLookMilliseconds);
    continue_command_if_due();
  }
  heed_mounts();
  // Runners have been killed with their processes, but may take a while to free the memory.
  if (has_children_ && are_runners(listed_children_of(getpid()))) {
    for (const pid_t child : children_of(getpid())) {
      if (are_runners({child}) && kill(child, SIGKILL) == 0) waitpid(child, nullptr, 0);
    }
    reap();
  }
  finish_ = {.kind = Kind::finish, .number = has_children_ ? 1U : 0U};
  tell_finish();
  while (awaits_report_) wait(kForEver);
  links_.run_process = links_.questions = -1;
  // If we stay, nobody's `wait` learns of the command's use of resources.
  const auto end = std::chrono::steady_clock::now() + kGrace;
  while (failure_.empty() && has_processes() && std::chrono::steady_clock::now() < end) wait(1);
  if (!failure_.empty()) kill_descendants();
  reap();
}

void Keeper::look_for_kills() {
  if (kills_ && kills_->any()) fail(job::kMemoryKill);
}

// A daemon answers the first before it reads the second. If it dies in between, the holder finds
// the second, and knows that the command has exited by itself.
void Keeper::tell_finish() const {
  for (int copy = 0; copy < 2; ++copy) send_parcel(links_.node, *finish_);
}

// Whoever reads the job's output, or wants to unmount its folder, must not wait for us.
void Keeper::let_go_of_run() {
  std::set<int> kept{links_.node, links_.run, links_.signals, links_.parked_files};
  if (mounts_) kept.merge(mounts_->descriptors());
  for (const auto& [number, userfault] : userfaults_) kept.insert(userfault.fd());
  // Containers forbid `unshare`.
  if (close_range(~0U, ~0U, CLOSE_RANGE_UNSHARE) == 0) close_all_but(kept);
  std::ignore = chdir("/");
}

void Keeper::stay() {
  close(std::exchange(links_.run, -1));
  while (has_processes()) {
    wait(has_children_ && failure_.empty() ? kForEver : kLookMilliseconds);
    if (!failure_.empty()) kill_descendants(failure_);
    reap();
    if (links_.node < 0 && !has_children_) refuse_faults();
  }
}

void Keeper::wait(int milliseconds) {
  const bool is_kill_imminent = kills_ && kills_->is_imminent();
  std::array<pollfd, 7> ready{{{links_.node, POLLIN},
                               {exit_seen_ ? -1 : links_.run, POLLIN},
                               {links_.signals, POLLIN},
                               {links_.run_process, POLLIN},
                               {links_.questions, POLLIN},
                               kills_ ? pollfd{kills_->fd(), kills_->events()} : pollfd{-1},
                               {mounts_ ? mounts_->fd() : -1, POLLIN}}};
  poll(ready.data(), ready.size(), is_kill_imminent ? 1 : milliseconds);
  if (ready[6].revents != 0) heed_mounts();
  if (kills_ && ready[5].revents != 0) kills_->hear_notice();
  if (is_kill_imminent || ready[5].revents != 0) look_for_kills();
  if (ready[0].revents != 0) on_node();
  if (ready[1].revents != 0) on_run();
  if (ready[2].revents != 0) on_signal();
  if (ready[4].revents != 0) SignalCopies::answer(links_.questions);
  if (ready[3].revents != 0 && ready[1].revents == 0) on_run_killed();
}

void Keeper::on_node() {
  std::optional<pager::Parcel> parcel = pager::receive_parcel(links_.node);
  if (!parcel) {
    if (errno == EAGAIN) return;
    links_.node = -1;
    awaits_report_ = false;
    return fail("its node's daemon has stopped, and the job's pages have gone with it");
  }
  const job::Message& message = parcel->message;
  if (message.kind == Kind::hold) hold(message, std::move(parcel->fd));
  if (message.kind == Kind::let_go) {
    userfaults_.erase(userfaults_.lower_bound({message.process, 0}),
                      userfaults_.upper_bound({message.process, UINT64_MAX}));
  }
  if (message.kind == Kind::refused) fail(parcel->text);
  if (message.kind == Kind::warning) send_parcel(links_.run, message, parcel->text);
  if (message.kind == Kind::resume && finish_) tell_finish();
  if (message.kind == Kind::report && awaits_report_) {
    awaits_report_ = false;
    send_parcel(links_.run, message, parcel->text);
  }
}

// A job may have more processes than descriptors, and the table must keep room for other uses. The
// parked files keep the rest open, and only a process that is no descendant then goes unseen.
void Keeper::hold(const job::Message& message, Fd userfault) {
  const bool has_room = std::cmp_less(userfault.get(), raise_descriptor_limit() / 2);
  if (userfault && (has_room || links_.parked_files < 0))
    userfaults_.emplace(std::pair(message.process, message.number), std::move(userfault));
}

void Keeper::on_run() { exit_seen_ = !pager::receive_parcel(links_.run) && errno != EAGAIN; }

void Keeper::on_signal() {
  signalfd_siginfo signal{};
  std::ignore = read(links_.signals, &signal, sizeof signal);
  heed_mounts();
  reap();
}

void Keeper::heed_mounts() {
  if (const auto reason = mounts_ ? mounts_->failure() : std::nullopt) fail(*reason);
}

// The node then kills those that are no descendants.
void Keeper::on_run_killed() {
  awaits_report_ = false;
  links_.run_process = -1;
  if (exit_seen_) return;
  await_anchor();
  fail("pagelend run was killed");
  shutdown(links_.node, SHUT_WR);
}

// The relay now leaves the command's group, so that the kernel will not continue what we stop.
void Keeper::await_anchor() const {
  const auto [relay, command] = started_;
  if (relay == 0 || command == 0) return;
  const Time give_up = Time::clock::now() + kAnchorPatience;
  while (getpgid(relay) == getpgid(command) && Time::clock::now() < give_up) {
    if (const ProcessStat stat = stat_of(relay); stat.is_stopped() || stat.is_exiting()) return;
    if (is_orphaned(getpgid(command))) return;
    pollfd asked{links_.questions, POLLIN};
    if (ppoll(&asked, 1, &kAnchorInterval, nullptr) == 1) SignalCopies::answer(links_.questions);
  }
}

void Keeper::fail(const std::string& reason) {
  if (!failure_.empty()) return;
  failure_ = reason;
  send_parcel(links_.run, {.kind = Kind::refused}, reason);
  // Without `pagelend run`, `stay` does this, and says why.
  if (links_.run < 0) return;
  end_descendants_of(getpid(), {}, started_.relay);
  if (started_.relay != 0) kill(started_.relay, SIGKILL);
  // It may have stopped with the command.
  send_signal(links_.run_process, SIGCONT);
}

void Keeper::reap() {
  int status = 0;
  pid_t child = 0;
  while ((child = waitpid(-1, &status, WNOHANG | WUNTRACED | WCONTINUED | __WALL)) > 0) {
    if (WIFSTOPPED(status) || WIFCONTINUED(status)) {
      if (child == started_.relay) follow_relay(WIFSTOPPED(status));
      continue;
    }
    if (child == started_.relay) {
      started_.relay = 0;
      if (WIFSIGNALED(status)) fail("its relay was killed");
    }
    if (child != started_.command) continue;
    started_.command = 0;
    look_for_kills();
    if (const auto reason = mounts_ ? mounts_->last_failure() : std::nullopt) fail(*reason);
    send_parcel(links_.run, {.kind = Kind::exited, .number = static_cast<uint64_t>(status)});
  }
  has_children_ = child == 0;
}

// The relay cannot pass on a SIGSTOP to the group that the command would have led.
void Keeper::follow_relay(bool is_stopped) {
  const pid_t command = started_.command;
  continue_at_ = !is_stopped && has_stopped_command_ ? Time::clock::now() + kGrace : kNever;
  if (!is_stopped || command == 0 || getpgid(command) != command ||
      getpgid(started_.relay) != getppid() || getsid(command) != getsid(started_.relay)) {
    return;
  }
  has_stopped_command_ = true;
  killpg(command, SIGSTOP);
}

// The relay has usually passed the SIGCONT on by then, but our stop may have come after it.
void Keeper::continue_command_if_due() {
  if (Time::clock::now() < continue_at_) return;
  continue_at_ = kNever;
  has_stopped_command_ = false;
  if (started_.command != 0 && is_stopped(started_.command)) killpg(started_.command, SIGCONT);
}

// Another program may wait for a page of the dead job, and keep its memory alive. It would read
// zeros if the userfaultfd closed. Faults that the daemon had read come again once they are woken.
void Keeper::refuse_faults() {
  // Those that are no descendants must all be dead before one gets SIGBUS.
  if (!std::exchange(has_hunted_, true)) pager::kill_all_marked(links_.token, getuid());
  for (auto& [number, userfault] : userfaults_) {
    for (Fd& child : userfault.refuse_faults()) {
      auto unused = number;
      while (userfaults_.contains(unused)) ++unused.second;
      userfaults_.emplace(unused, std::move(child));
    }
  }
}

bool Keeper::has_processes() const {
  return has_children_ ||
         std::ranges::any_of(userfaults_, [](const auto& held) { return !held.second.is_dead(); });
}

}  // namespace pagelend
