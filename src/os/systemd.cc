#include "os/systemd.h"

#include <sys/socket.h>
#include <sys/un.h>

#include <array>
#include <cstddef>
#include <cstdlib>
#include <cstring>

namespace pagelend {
namespace {

std::string_view socket_name() {
  const char* name = std::getenv("NOTIFY_SOCKET");
  return name != nullptr ? name : "";
}

}  // namespace

bool is_under_systemd() { return !socket_name().empty(); }

void notify_systemd(int socket, std::string_view state, int fd) {
  sockaddr_un address{.sun_family = AF_UNIX};
  const size_t length = socket_name().copy(address.sun_path, sizeof address.sun_path);
  if (address.sun_path[0] == '@') address.sun_path[0] = '\0';
  iovec text{const_cast<char*>(state.data()), state.size()};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof fd)> rights{};
  const msghdr message{
      .msg_name = &address,
      .msg_namelen = static_cast<socklen_t>(offsetof(sockaddr_un, sun_path) + length),
      .msg_iov = &text,
      .msg_iovlen = 1,
      .msg_control = rights.data(),
      .msg_controllen = fd < 0 ? 0 : rights.size()};
  if (cmsghdr* header = CMSG_FIRSTHDR(&message)) {
    *header = {.cmsg_len = CMSG_LEN(sizeof fd), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
    std::memcpy(CMSG_DATA(header), &fd, sizeof fd);
  }
  sendmsg(socket, &message, MSG_DONTWAIT);
}

}  // namespace pagelend
