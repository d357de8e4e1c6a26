#include "heap/linux/datagrams.h"

#include <array>

namespace pagelend::pager {
namespace {

template <class Receive>
std::optional<Parcel> receive_with(Receive receive, bool takes_fd) {
  Parcel parcel;
  std::array<char, job::kMaxTextBytes> text;  // NOLINT(*-member-init): the kernel fills it.
  job::Datagram datagram(parcel.message, text.data(), text.size());
  const ssize_t bytes = receive(*datagram.to_receive(takes_fd));
  parcel.has_excess = bytes < 0 && errno == ETOOMANYREFS;
  if (bytes < 0 && !parcel.has_excess) return std::nullopt;
  parcel.fd = Fd(datagram.received_fd());
  if (parcel.has_excess) return parcel;
  if (static_cast<size_t>(bytes) < sizeof parcel.message) {
    errno = ECONNRESET;
    if (!parcel.fd) return std::nullopt;
    // The caller chooses where the descriptor is closed.
    parcel.message = {.version = 0};
    return parcel;
  }
  parcel.text.assign(text.data(), static_cast<size_t>(bytes) - sizeof parcel.message);
  return parcel;
}

}  // namespace

bool send_parcel(int socket, job::Message message, std::string_view text, int fd) {
  job::Datagram datagram(message, const_cast<char*>(text.data()), text.size());
  return sendmsg(socket, datagram.to_send(fd), MSG_DONTWAIT | MSG_NOSIGNAL) >= 0;
}

std::optional<Parcel> receive_parcel(int socket) {
  return receive_with(
      [socket](msghdr& header) {
        return recvmsg(socket, &header, MSG_DONTWAIT | MSG_CMSG_CLOEXEC);
      },
      true);
}

std::optional<Parcel> receive_parcel(ClientSocket& socket, bool takes_fd) {
  return receive_with([&socket](msghdr& header) { return socket.receive(header); }, takes_fd);
}

}  // namespace pagelend::pager
