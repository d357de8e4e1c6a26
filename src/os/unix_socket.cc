#include "os/unix_socket.h"

#include <sys/stat.h>
#include <sys/un.h>

namespace pagelend {
namespace {

sockaddr_un address_of(const std::filesystem::path& path) {
  sockaddr_un address{.sun_family = AF_UNIX};
  if (path.native().size() >= sizeof address.sun_path) {
    throw std::system_error(ENAMETOOLONG, std::generic_category(), path.native());
  }
  path.native().copy(address.sun_path, sizeof address.sun_path);
  return address;
}

Fd open_socket(int type) {
  return Fd(must(socket(AF_UNIX, type | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "cannot open a socket"));
}

}  // namespace

Fd listen_unix(const std::filesystem::path& path, mode_t mode, int type) {
  const sockaddr_un address = address_of(path);
  Fd listener = open_socket(type);
  unlink(path.c_str());
  must(bind(listener.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address),
       "cannot create {}", path.native());
  must(chmod(path.c_str(), mode), "cannot set the mode of {}", path.native());
  must(listen(listener.get(), SOMAXCONN), "cannot listen at {}", path.native());
  return listener;
}

Fd connect_unix(const std::filesystem::path& path, int type) {
  const sockaddr_un address = address_of(path);
  Fd connection = open_socket(type);
  must(connect(connection.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address),
       "cannot connect to {}", path.native());
  return connection;
}

ucred peer_of(int socket) {
  ucred peer{};
  socklen_t size = sizeof peer;
  must(getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &peer, &size), "cannot identify a client");
  return peer;
}

}  // namespace pagelend
