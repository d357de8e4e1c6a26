#include "os/client_socket.h"

#include "os/interrupter.h"

namespace pagelend {

// One signal ends the lingering of all the sockets that a close drops.
void Closer::close(Fd socket) {
  ++waiting_;
  workers_.run([this, last = std::make_shared<Fd>(std::move(socket))] {
    thread_local Interrupter interrupter(200us);
    interrupter.set_running(true);
    *last = {};
    interrupter.set_running(false);
    --waiting_;
  });
}

ClientSocket::ClientSocket(Fd socket, std::shared_ptr<Closer> closer)
    : socket_(std::move(socket)), closer_(std::move(closer)) {
  // A read would otherwise drop an urgent byte, and its descriptors, without a peek seeing them.
  const int on = 1;
  setsockopt(get(), SOL_SOCKET, SO_OOBINLINE, &on, sizeof on);
}

ClientSocket::~ClientSocket() {
  if (!socket_) return;
  shutdown(get(), SHUT_RDWR);
  closer_->close(std::move(socket_));
}

// A peek gives descriptors of its own, so the read after it drops no last reference.
ssize_t ClientSocket::receive(msghdr& header) {  // NOLINT(*-member-function-const): it consumes.
  const ssize_t bytes = recvmsg(get(), &header, MSG_PEEK | MSG_CMSG_CLOEXEC);
  if (bytes < 0) return bytes;
  if ((header.msg_flags & MSG_CTRUNC) != 0) {
    errno = ETOOMANYREFS;
    return -1;
  }
  const iovec& first = header.msg_iov[0];
  const size_t length = std::min(first.iov_len, static_cast<size_t>(bytes));
  // The client may just have died. The kernel says so once, and leaves the message in the queue.
  if (recv(get(), first.iov_base, length, 0) < 0 && errno == ECONNRESET)
    recv(get(), first.iov_base, length, 0);
  return bytes;
}

ssize_t ClientSocket::receive(MutableBytes bytes) {
  iovec room{bytes.data(), bytes.size()};
  msghdr header{.msg_iov = &room, .msg_iovlen = 1};
  return receive(header);
}

}  // namespace pagelend
