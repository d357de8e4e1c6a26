#include "restart/courier.h"

#include <poll.h>
#include <sys/prctl.h>

#include <csignal>
#include <fstream>

#include "os/thread_names.h"
#include "os/unix_socket.h"
#include "restart/closing.h"
#include "restart/handover.h"

namespace pagelend::holder {
namespace {

constexpr const char* kCourierSocket = "courier.sock";
/// For the other side. By then owners have had most of the pages rebuilt.
constexpr Duration kLongestWait = 10s;
/// About a third of a millisecond.
constexpr int kParcelsInTurn = 4;

[[noreturn]] void deliver(int listener, Duration wait, const Bequest& bequest) try {
  setsid();
  prctl(PR_SET_NAME, kCourierName);
  sigset_t none;
  sigemptyset(&none);
  sigprocmask(SIG_SETMASK, &none, nullptr);
  close_all_but({listener});
  unmap_shared_memory();
  std::ofstream("/proc/self/oom_score_adj") << 1000;
  pollfd called{listener, POLLIN};
  if (poll(&called, 1, static_cast<int>(wait / 1ms)) != 1) _exit(0);
  const int heir = accept(listener, nullptr, nullptr);
  close(listener);
  if (peer_of(heir).uid != geteuid()) _exit(1);
  wait_up_to(heir, kLongestWait / 1s);
  bequest.pack([heir](Bytes parcel) {
    return TEMP_FAILURE_RETRY(send(heir, parcel.data(), parcel.size(), MSG_NOSIGNAL)) > 0;
  });
  _exit(0);
} catch (const std::exception&) {
  _exit(1);
}

}  // namespace

void start_courier(const std::filesystem::path& run_dir, Duration wait, const Bequest& bequest,
                   const HostedPages& pages) {
  const Fd listener = listen_unix(run_dir / kCourierSocket, 0600, SOCK_SEQPACKET);
  pages.let_fork_copy();
  if (must(fork(), "cannot start a process") == 0)
    deliver(listener.get(), std::min(wait, kLongestWait), bequest);
}

Heir::Heir(EventLoop& loop, const std::filesystem::path& run_dir, Bequest& bequest, bool is_wanted)
    : bequest_(bequest), give_up_(loop.timers(), [this] { bequest_.end(); }) {
  Fd socket;
  try {
    socket = connect_unix(run_dir / kCourierSocket, SOCK_SEQPACKET);
  } catch (const std::system_error&) {
    return;
  }
  if (!is_wanted || peer_of(socket.get()).uid != geteuid()) return;
  socket_ = std::move(socket);
  parcel_.resize(Bequest::kMaxParcelBytes);
  watch_.emplace(loop, socket_.get(), EPOLLIN, [this](uint32_t) { receive(); });
  bequest.ended = [this] {
    give_up_.cancel();
    watch_.reset();
    socket_ = {};
  };
}

void Heir::receive() {
  give_up_.start_in(Bequest::kAwaitedFor);
  for (int left = kParcelsInTurn; left > 0 && socket_; --left) {
    const ssize_t bytes = recv(socket_.get(), parcel_.data(), parcel_.size(), MSG_DONTWAIT);
    if (bytes < 0 && errno == EAGAIN) return;
    bytes > 0 ? bequest_.take(std::span(parcel_).first(static_cast<size_t>(bytes)))
              : bequest_.end();
  }
  if (!socket_) parcel_ = std::vector<std::byte>();
}

}  // namespace pagelend::holder
