#pragma once

#include <filesystem>
#include <list>

#include "os/listener.h"
#include "volume/nbd/session.h"

namespace pagelend::nbd {

/// Accepts NBD clients on a unix socket. Every user can connect, and `exports` decides what each
/// may open. Runs on the loop's thread.
class Server {
 public:
  static constexpr size_t kMaxConnectionsOfUser = 64;

  /// Throws std::system_error.
  Server(EventLoop& loop, const Memory& memory, Exports& exports, std::filesystem::path socket);
  Server(const Server&) = delete;
  Server& operator=(const Server&) = delete;
  ~Server();

  /// The clients that are using the volume, not counting those that have closed their end.
  size_t clients_of(const volume::Volume& volume) const;
  void disconnect_from(const volume::Volume& volume);
  /// Takes no more connections or requests. Each connection ends once it has had its answers.
  void stop();
  bool has_connections() const { return !connections_.empty(); }
  void disconnect_all();

 private:
  class Connection;

  void accept_client(ClientSocket socket, uid_t user);

  EventLoop& loop_;
  Exports& exports_;
  size_t max_connections_;
  Window window_;
  uint64_t departures_ = 0;
  Listener listener_;
  std::list<Connection> connections_;
};

}  // namespace pagelend::nbd
