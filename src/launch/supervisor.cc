#include "launch/supervisor.h"

#include <poll.h>
#include <sys/prctl.h>
#include <sys/signalfd.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <random>
#include <thread>

#include "admin/protocol.h"
#include "heap/linux/keeper_mark.h"
#include "heap/linux/marked_processes.h"
#include "launch/advice.h"
#include "launch/descendants.h"
#include "launch/inheritance.h"
#include "launch/keeper.h"
#include "launch/last_signals.h"
#include "launch/stops.h"
#include "os/descriptor_limit.h"
#include "os/job_mark.h"
#include "os/processes.h"
#include "os/socket_pair.h"
#include "os/unix_socket.h"

namespace pagelend {
namespace {

using job::Kind;

constexpr Duration kLookInterval = 250ms;

Fd connect_to_node(const std::filesystem::path& run_dir, Duration patience) {
  for (const Time give_up = Time::clock::now() + patience;;
       std::this_thread::sleep_for(kLookInterval)) {
    try {
      return connect_unix(run_dir / job::kSocketName, SOCK_SEQPACKET);
    } catch (const std::system_error& error) {
      if (Time::clock::now() < give_up) continue;
      throw RunFailure(job::kFailureStatus,
                       fmt::format("the node is not running: {}", error.what()));
    }
  }
}

// A holder keeps only the socket for jobs.
bool has_daemon(const std::filesystem::path& run_dir) try {
  connect_unix(run_dir / kAdminSocket);
  return true;
} catch (const std::system_error& error) {
  return error.code().value() == EAGAIN;
}

std::optional<pager::Parcel> await_parcel(int socket, const std::filesystem::path& run_dir,
                                          Duration patience) {
  for (Duration silent{}; silent < patience;) {
    std::optional<pager::Parcel> parcel = pager::receive_parcel(socket);
    if (parcel || errno != EAGAIN) return parcel;
    pollfd readable{.fd = socket, .events = POLLIN};
    if (poll(&readable, 1, kLookInterval / 1ms) == 0)
      silent = has_daemon(run_dir) ? silent + kLookInterval : Duration();
  }
  throw RunFailure(job::kFailureStatus,
                   fmt::format("the node at {} does not answer", run_dir.native()));
}

}  // namespace

Supervisor::Supervisor(std::filesystem::path run_dir, uint64_t cap_bytes, bool has_agent,
                       const std::string& description, const Patience& patience)
    : run_dir_(std::move(run_dir)) {
  if (!has_agent) return;
  std::optional<pager::Parcel> answer;
  for (int attempt = 0; !answer && attempt < job::kMaxAttempts; ++attempt) {
    node_ = connect_to_node(run_dir_, patience.for_absent_node);
    pager::send_parcel(node_.get(),
                       {.kind = Kind::start, .process = slurm_step().bytes, .number = cap_bytes},
                       description);
    answer = await_parcel(node_.get(), run_dir_, patience.for_silent_daemon);
  }
  // A daemon may die after it has recorded the job, and the next one then answers.
  if (!answer || (answer->message.kind != Kind::accepted && answer->message.kind != Kind::resume)) {
    throw RunFailure(job::kFailureStatus, fmt::format("the node did not take the job: {}",
                                                      answer ? answer->text : "its daemon died"));
  }
  token_ = answer->message.token;
  parked_files_ = std::move(answer->fd);
}

Supervisor::Ending Supervisor::run(const Launch& launch) {
  raise_descriptor_limit();
  prctl(PR_SET_CHILD_SUBREAPER, 1);
  (void)std::signal(SIGCHLD, SIG_DFL);
  const sigset_t all = all_signals();
  sigprocmask(SIG_BLOCK, &all, nullptr);
  const Fd signals(must(signalfd(-1, &all, SFD_CLOEXEC | SFD_NONBLOCK), "signalfd"));
  sigset_t child_ends;
  sigemptyset(&child_ends);
  sigaddset(&child_ends, SIGCHLD);
  const Fd children(must(signalfd(-1, &child_ends, SFD_CLOEXEC | SFD_NONBLOCK), "signalfd"));
  const Fd self = open_process(getpid());
  must(self.get(), "pidfd_open");
  Fd to_run;
  std::tie(to_keeper_, to_run) = make_socket_pair();

  std::random_device random;
  const uint64_t mark = node_ ? pager::mark_for(token_)
                              : job_mark_for(std::uniform_int_distribution<uint64_t>()(random));
  started_ = std::chrono::steady_clock::now();
  keeper_ = static_cast<pid_t>(
      must(syscall(SYS_clone, CLONE_FILES | SIGCHLD, 0, 0, 0, 0), "cannot start a process"));
  if (keeper_ == 0) {
    const auto become_command = [&, keeper = getpid()] {
      pager::mark_keeper(parked_files_.get(), keeper);
      launch.become(run_dir_, token_);
    };
    Keeper({node_.get(), to_run.get(), self.get(), children.get(), relay_.copies().questions(),
            parked_files_.get(), token_})
        .live([&] { return relay_.start(mark, become_command); });
  }
  Census census(launch.has_agent());
  follow_keeper(signals.get(), census);
  // The keeper goes on, and must not lose what we close.
  if (is_wait_cut_short()) close_range(~0U, ~0U, CLOSE_RANGE_UNSHARE);
  ending_.notes = census.notes();
  keep_status_through_signals(ending_.final_status());
  return ending_;
}

void Supervisor::follow_keeper(int signals, Census& census) {
  const Fd keeper = open_process(keeper_);
  WaitAdvice advice(run_dir_);
  while (!done_ && !is_wait_cut_short()) {
    std::array<pollfd, 4> ready{{{keeper.get(), POLLIN},
                                 {to_keeper_.get(), POLLIN},
                                 {relay_.is_ready() ? signals : -1, POLLIN},
                                 {relay_.greeting(), POLLIN}}};
    // As an unsigned number, the -1 of no time limit is the longest.
    poll(ready.data(), ready.size(),
         static_cast<int>(
             std::min<unsigned>(advice.milliseconds_to_next_look(), census.take(keeper_))));
    advice.look_if_due();
    if (ready[2].revents != 0) on_signal(signals);
    if (ready[3].revents != 0) start_command(signals);
    if (const auto parcel = pager::receive_parcel(to_keeper_.get())) {
      on_keeper(*parcel);
    } else if (ready[0].revents != 0) {
      on_keeper({.message = {.kind = Kind::refused}, .text = "its keeper was killed"});
      return kill_descendants({}, relay_.pid());
    }
  }
}

void Supervisor::on_keeper(const pager::Parcel& parcel) {
  const Kind kind = parcel.message.kind;
  if ((kind == Kind::exited || kind == Kind::refused) && ending_.wall == Duration()) {
    ending_.wall = std::chrono::steady_clock::now() - started_;
  }
  if (kind == Kind::exited) {
    ending_.wait_status = static_cast<int>(parcel.message.number);
    shutdown(to_keeper_.get(), SHUT_WR);
    // A paused node may never send the report.
    keep_status_through_signals(ending_.final_status());
  }
  if (kind == Kind::refused && ending_.failure.empty()) ending_.failure = parcel.text;
  if (kind == Kind::warning) tell_user(printable(parcel.text));
  if (kind == Kind::report) ending_.report = parcel.text;
  done_ = kind == Kind::done;
  // Waiting makes the command's use of resources ours.
  if (done_ && parcel.message.number == 0) waitpid(keeper_, nullptr, 0);
}

// A script that is cancelled as it starts must not get as far as starting a child.
void Supervisor::start_command(int signals) {
  relay_.hear_greeting();
  let_go_of_commands_descriptors();
  for (int count = 0; count < NSIG && on_signal(signals);) ++count;
  relay_.let_command_start();
}

bool Supervisor::on_signal(int signals) {
  signalfd_siginfo signal{};
  if (read(signals, &signal, sizeof signal) != sizeof signal) return false;
  const auto number = static_cast<int>(signal.ssi_signo);
  const bool is_notice = number == stop_notice() && std::cmp_equal(signal.ssi_pid, relay_.pid());
  if (!is_notice) relay_.pass_on(signal);
  // It may have been stopped with our process group, just as it left that.
  if (number == SIGCONT) kill(keeper_, SIGCONT);
  if (is_notice ? ending_.failure.empty() && relay_.may_stop() : number != stop_notice())
    stop_with(relay_.command(), number);
  return true;
}

}  // namespace pagelend
