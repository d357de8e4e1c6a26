#include "ahead/scout_process.h"

#include <sys/socket.h>

#include <cstring>

#include "abi/protocol.h"
#include "ahead/launcher.h"
#include "os/socket_pair.h"

namespace pagelend::ahead {
namespace {

constexpr int kMaxReportsAtOnce = 16;

}  // namespace

ScoutProcess::ScoutProcess(EventLoop& loop, const std::filesystem::path& program,
                           const ProcessHandle& process, RunnerHost& host, pid_t thread,
                           size_t data_bytes, OnReport on_report, OnLost on_lost)
    : loop_(loop), host_(host), on_report_(std::move(on_report)), on_lost_(std::move(on_lost)) {
  Fd far_end;
  std::tie(socket_, far_end) = make_socket_pair();
  std::tie(to_runner_, of_runner_) = make_socket_pair();
  watch_.emplace(loop, socket_.get(), EPOLLIN, [this](uint32_t) { receive(); });
  pid_ = launch({program, std::to_string(process.pid()), std::to_string(thread),
                 std::to_string(process.user()), std::to_string(data_bytes)},
                {far_end.get(), process.fd(), STDERR_FILENO, to_runner_.get(), host.presence()});
}

// Closing its sampler can keep a scout in the kernel for milliseconds, so the loop does not wait.
ScoutProcess::~ScoutProcess() {
  end_launched(pid_);
  if (runner_ != 0) host_.end_runner(runner_);
}

void ScoutProcess::hear(RunnerNews thread) {
  if (runner_ == 0) {
    runner_ = host_.start_runner(std::exchange(of_runner_, {}).get());
  } else if (!runner_watch_) {
    host_.runner_started(runner_, thread, to_runner_.get());
    runner_watch_.emplace(loop_, to_runner_.get(), EPOLLRDHUP,
                          [this](uint32_t) { std::exchange(on_lost_, nullptr)(std::nullopt); });
  }
}

void ScoutProcess::send(const Command& command) const {
  ::send(socket_.get(), &command, sizeof command, MSG_DONTWAIT | MSG_NOSIGNAL);
}

bool ScoutProcess::send(std::span<const PatchedLoad> loads, int window) const {
  Patches patches{.count = std::min(loads.size(), Patches::kMaxLoads)};
  std::copy_n(loads.begin(), patches.count, patches.loads.begin());
  job::Datagram datagram(patches, nullptr, 0);
  return sendmsg(socket_.get(), datagram.to_send(window), MSG_DONTWAIT | MSG_NOSIGNAL) > 0;
}

void ScoutProcess::receive() {
  // It is too large to clear for each call.
  static thread_local Report report;
  for (int i = 0; i < kMaxReportsAtOnce; ++i) {
    const ssize_t size = recv(socket_.get(), &report, sizeof report, MSG_DONTWAIT);
    if (size < 0 && errno == EAGAIN) return;
    // A scout that has left commands unread causes this once, ahead of its last words.
    if (size < 0 && errno == ECONNRESET) continue;
    if (size == sizeof(RunnerNews)) {
      hear(std::bit_cast<RunnerNews>(report.run));
      continue;
    }
    if (size < static_cast<ssize_t>(kReportHeaderBytes)) {
      std::optional<Refusal> refusal;
      if (size == sizeof(Refusal)) std::memcpy(&refusal.emplace(), &report, sizeof(Refusal));
      std::exchange(on_lost_, nullptr)(refusal);
      return;
    }
    on_report_(report, {report.sightings.data(), (size - kReportHeaderBytes) / sizeof(Sighting)});
  }
}

}  // namespace pagelend::ahead
