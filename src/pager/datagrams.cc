#include "pager/datagrams.h"

#include <array>

namespace pagelend::pager {

bool send_parcel(int socket, job::Message message, std::string_view text, int fd) {
  job::Datagram datagram(message, const_cast<char*>(text.data()), text.size());
  return sendmsg(socket, datagram.to_send(fd), MSG_DONTWAIT | MSG_NOSIGNAL) >= 0;
}

std::optional<Parcel> receive_parcel(int socket, bool takes_fd) {
  Parcel parcel;
  std::array<char, job::kMaxTextBytes> text;  // NOLINT(*-member-init): the kernel fills it.
  job::Datagram datagram(parcel.message, text.data(), text.size());
  msghdr* header = datagram.to_receive();
  if (!takes_fd) header->msg_controllen = 0;
  const ssize_t bytes = recvmsg(socket, header, MSG_DONTWAIT | MSG_CMSG_CLOEXEC);
  if (bytes < 0) return std::nullopt;
  parcel.fd = Fd(datagram.received_fd());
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

}  // namespace pagelend::pager
