#include "ahead/scout_process.h"

#include <spawn.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>

namespace pagelend::ahead {
namespace {

constexpr int kMaxReportsAtOnce = 16;

// The scout closes other descriptors itself. Here the loop would wait for that, and closing a job's
// file can hang.
pid_t spawn(std::string program, const ProcessHandle& process, pid_t thread, const Fd& socket) {
  std::string process_text = std::to_string(process.pid());
  std::string user_text = std::to_string(process.user());
  std::string thread_text = std::to_string(thread);
  std::array<char*, 5> arguments{program.data(), process_text.data(), thread_text.data(),
                                 user_text.data(), nullptr};
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, socket.get(), STDIN_FILENO);
  posix_spawn_file_actions_adddup2(&actions, process.fd(), STDOUT_FILENO);
  pid_t pid = 0;
  errno = posix_spawn(&pid, program.c_str(), &actions, nullptr, arguments.data(), environ);
  const int error = errno;
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) throw std::system_error(error, std::generic_category(), "cannot run " + program);
  return pid;
}

}  // namespace

ScoutProcess::ScoutProcess(EventLoop& loop, const std::filesystem::path& program,
                           const ProcessHandle& process, pid_t thread, OnReport on_report,
                           std::function<void()> on_lost)
    : on_report_(std::move(on_report)), on_lost_(std::move(on_lost)) {
  std::array<int, 2> ends{};
  must(socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()),
       "cannot make a socket for a scout");
  socket_ = Fd(ends[0]);
  const Fd far_end(ends[1]);
  watch_.emplace(loop, socket_.get(), EPOLLIN, [this](uint32_t) { receive(); });
  pid_ = spawn(program, process, thread, far_end);
}

// Closing its sampler can keep a scout in the kernel for milliseconds, so the loop does not wait.
ScoutProcess::~ScoutProcess() {
  kill(pid_, SIGKILL);
  std::thread([pid = pid_] { waitpid(pid, nullptr, 0); }).detach();
}

void ScoutProcess::send(const Command& command) const {
  ::send(socket_.get(), &command, sizeof command, MSG_DONTWAIT | MSG_NOSIGNAL);
}

bool ScoutProcess::send(std::span<const PatchedLoad> loads) const {
  Patches patches{.count = std::min(loads.size(), Patches::kMaxLoads)};
  std::copy_n(loads.begin(), patches.count, patches.loads.begin());
  return ::send(socket_.get(), &patches, sizeof patches, MSG_DONTWAIT | MSG_NOSIGNAL) > 0;
}

void ScoutProcess::receive() {
  // It is too large to clear for each call.
  static thread_local Report report;
  for (int i = 0; i < kMaxReportsAtOnce; ++i) {
    const ssize_t size = recv(socket_.get(), &report, sizeof report, MSG_DONTWAIT);
    if (size < 0 && errno == EAGAIN) return;
    if (size < static_cast<ssize_t>(kReportHeaderBytes)) {
      std::exchange(on_lost_, nullptr)();
      return;
    }
    on_report_(report, {report.sightings.data(), (size - kReportHeaderBytes) / sizeof(Sighting)});
  }
}

}  // namespace pagelend::ahead
