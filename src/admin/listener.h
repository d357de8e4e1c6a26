#pragma once

#include <sys/socket.h>

#include <filesystem>
#include <optional>

#include "admin/client_socket.h"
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
  Listener(EventLoop& loop, std::filesystem::path path, int type, Hooks hooks);
  Listener(const Listener&) = delete;
  Listener& operator=(const Listener&) = delete;
  ~Listener();

 private:
  void accept_client();
  void pause(Duration time);

  std::filesystem::path path_;
  Hooks hooks_;
  std::shared_ptr<Closer> closer_ = std::make_shared<Closer>();
  Fd socket_;
  Watch watch_;
  Timer accept_again_;
  std::optional<Interrupter> interrupter_;
  Timer check_clients_;
};

}  // namespace pagelend
