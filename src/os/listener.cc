#include "os/listener.h"

#include "os/unix_socket.h"

namespace pagelend {
namespace {

/// Out of descriptors, the socket would stay ready and the loop would spin.
constexpr Duration kPauseAfterFailure = 100ms;
constexpr Duration kPauseForCloser = 1ms;
constexpr Duration kInterruptInterval = 100ms;
constexpr Duration kCheckInterval = 1s;
/// Most clients have gone by then, which is before the first interruption.
constexpr Duration kFirstCheck = 50ms;

}  // namespace

Listener::Listener(EventLoop& loop, std::filesystem::path path, int type, Hooks hooks, Fd inherited)
    : path_(std::move(path)),
      hooks_(std::move(hooks)),
      closer_(std::make_shared<Closer>(loop.timers())),
      is_inherited_(inherited),
      socket_(inherited ? std::move(inherited) : listen_unix(path_, 0666, type)),
      watch_(loop, socket_.get(), EPOLLIN, [this](uint32_t) { accept_client(); }),
      accept_again_(loop.timers(), [this] { watch_.set_events(EPOLLIN); }),
      check_clients_(loop.timers(), [this] {
        hooks_.has_clients() ? check_clients_.start_in(kCheckInterval)
                             : interrupter_->set_running(false);
      }) {}

Listener::~Listener() {
  if (!is_inherited_) unlink(path_.c_str());
}

void Listener::accept_client() {
  if (closer_->is_behind()) return pause(kPauseForCloser);
  Fd socket(accept4(socket_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (!socket) {
    if (errno != EAGAIN && errno != ECONNABORTED) pause(kPauseAfterFailure);
    return;
  }
  const ucred peer = peer_of(socket.get());
  hooks_.accepted(adopt(std::move(socket)), peer);
}

ClientSocket Listener::adopt(Fd socket) {
  if (!interrupter_) interrupter_.emplace(kInterruptInterval);
  interrupter_->set_running(true);
  check_clients_.start_in(kFirstCheck);
  return {std::move(socket), closer_};
}

void Listener::pause(Duration time) {
  watch_.set_events(0);
  accept_again_.start_in(time);
}

}  // namespace pagelend
