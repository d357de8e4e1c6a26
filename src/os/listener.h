#pragma once

#include <sys/socket.h>

#include <filesystem>
#include <optional>

#include "os/client_socket.h"
#include "os/event_loop.h"
#include "os/interrupter.h"

namespace pagelend {

/// A unix socket to which every user may connect. While it has clients the loop is interrupted,
/// since one can make a descriptor that it shares with us block. The loop's thread only.
class Listener {
 public:
  struct Hooks {
    std::function<void(ClientSocket socket, const ucred& peer)> accepted;
    std::function<bool()> has_clients;
  };

  /// Replaces any file at `path`, and removes it in the end. Throws std::system_error.
  /// An `inherited` socket is listening there already, and its file stays.
  Listener(EventLoop& loop, std::filesystem::path path, int type, Hooks hooks, Fd inherited = {});
  Listener(const Listener&) = delete;
  Listener& operator=(const Listener&) = delete;
  ~Listener();

  int fd() const { return socket_.get(); }
  /// Makes a connection that has been accepted one of its clients.
  ClientSocket adopt(Fd socket);

 private:
  void accept_client();
  void pause(Duration time);

  std::filesystem::path path_;
  Hooks hooks_;
  std::shared_ptr<Closer> closer_;
  bool is_inherited_;
  Fd socket_;
  Watch watch_;
  Timer accept_again_;
  std::optional<Interrupter> interrupter_;
  Timer check_clients_;
};

}  // namespace pagelend
