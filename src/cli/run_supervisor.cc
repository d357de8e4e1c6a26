#include "cli/run_supervisor.h"

#include <poll.h>
#include <sys/prctl.h>
#include <sys/signalfd.h>
#include <sys/wait.h>

#include <fstream>

#include "admin/unix_socket.h"
#include "os/descriptor_limit.h"

namespace pagelend {
namespace {

using job::Kind;

std::optional<pager::Parcel> await_parcel(int socket) {
  for (;;) {
    std::optional<pager::Parcel> parcel = pager::receive_parcel(socket);
    if (parcel || errno != EAGAIN) return parcel;
    pollfd readable{.fd = socket, .events = POLLIN};
    poll(&readable, 1, -1);
  }
}

std::vector<pid_t> children_of(pid_t parent) {
  std::vector<pid_t> children;
  for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
    std::string line;
    std::getline(std::ifstream(entry.path() / "stat"), line, '\0');
    // "PID (NAME) STATE PARENT ...", where the name may hold anything.
    const size_t name_end = line.rfind(") ");
    if (name_end != std::string::npos && std::stoi(line.substr(name_end + 4)) == parent) {
      children.push_back(std::stoi(line));
    }
  }
  return children;
}

}  // namespace

Supervisor::Supervisor(std::filesystem::path run_dir, uint64_t cap_bytes)
    : run_dir_(std::move(run_dir)) {
  try {
    node_ = connect_unix(run_dir_ / job::kSocketName, SOCK_SEQPACKET);
  } catch (const std::system_error& error) {
    throw RunFailure(job::kFailureStatus, fmt::format("the node is not running: {}", error.what()));
  }
  pager::send_parcel(node_.get(), {.kind = Kind::start, .number = cap_bytes});
  const auto answer = await_parcel(node_.get());
  if (!answer || answer->message.kind != Kind::accepted) {
    throw RunFailure(job::kFailureStatus, fmt::format("the node did not take the job: {}",
                                                      answer ? answer->text : "its daemon died"));
  }
  token_ = answer->message.token;
}

Supervisor::Ending Supervisor::run(const Launch& launch) {
  raise_descriptor_limit();
  prctl(PR_SET_CHILD_SUBREAPER, 1);
  (void)std::signal(SIGCHLD, SIG_DFL);
  sigset_t all;
  sigfillset(&all);
  sigprocmask(SIG_BLOCK, &all, nullptr);
  const Fd signals(must(signalfd(-1, &all, SFD_CLOEXEC), "signalfd"));

  const Time started = std::chrono::steady_clock::now();
  command_ = launch.start(run_dir_, token_);
  while (!exited_ && ending_.failure.empty()) {
    std::array<pollfd, 2> ready{{{node_.get(), POLLIN}, {signals.get(), POLLIN}}};
    poll(ready.data(), ready.size(), -1);
    if (ready[0].revents != 0) on_node();
    if (ready[1].revents != 0) on_signal(signals.get());
  }
  ending_.wall = std::chrono::steady_clock::now() - started;

  // What the command has dealt with must not hit us now.
  const timespec at_once{};
  while (sigtimedwait(&all, nullptr, &at_once) > 0) {
  }
  if (ending_.failure.empty()) sigprocmask(SIG_UNBLOCK, &all, nullptr);
  const bool others_run = waitpid(-1, nullptr, WNOHANG | __WALL) >= 0;
  pager::send_parcel(node_.get(), {.kind = Kind::finish, .number = others_run ? 1U : 0U});
  while (node_ && ending_.report.empty()) on_node();
  if (!ending_.failure.empty()) kill_descendants();
  sigprocmask(SIG_UNBLOCK, &all, nullptr);
  return ending_;
}

void Supervisor::on_node() {
  std::optional<pager::Parcel> parcel = await_parcel(node_.get());
  if (!parcel) {
    if (ending_.failure.empty()) {
      ending_.failure = "its node's daemon has stopped, and the job's pages have gone with it";
    }
    node_ = {};
    return;
  }
  const Kind kind = parcel->message.kind;
  if (kind == Kind::hold) userfaultfds_[parcel->message.process] = std::move(parcel->fd);
  if (kind == Kind::let_go) userfaultfds_.erase(parcel->message.process);
  if (kind == Kind::refused) ending_.failure = parcel->text;
  if (kind == Kind::report) ending_.report = parcel->text;
}

// The terminal signals the whole process group, so only what a process sent is passed on.
void Supervisor::on_signal(int signals) {
  signalfd_siginfo signal{};
  if (read(signals, &signal, sizeof signal) != sizeof signal) return;
  const auto number = static_cast<int>(signal.ssi_signo);
  const bool sent = signal.ssi_code <= 0 && signal.ssi_pid != static_cast<uint32_t>(command_);
  if (sent || (number == SIGHUP && getsid(0) == getpid())) kill(command_, number);
  if (number == SIGTSTP || number == SIGTTIN || number == SIGTTOU) {
    sigset_t stop;
    sigemptyset(&stop);
    sigaddset(&stop, number);
    (void)raise(number);
    sigprocmask(SIG_UNBLOCK, &stop, nullptr);
    sigprocmask(SIG_BLOCK, &stop, nullptr);
  }
  int status = 0;
  for (pid_t child = 0; (child = waitpid(-1, &status, WNOHANG)) > 0;) {
    if (child != command_) continue;
    ending_.wait_status = status;
    exited_ = true;
  }
}

// Orphans become our children, so this reaches every generation.
void Supervisor::kill_descendants() {
  for (;;) {
    std::vector<pid_t> children = children_of(getpid());
    std::erase_if(children, [](pid_t child) { return kill(child, SIGKILL) != 0; });
    if (children.empty()) return;
    for (const pid_t child : children) waitpid(child, nullptr, __WALL);
  }
}

}  // namespace pagelend
