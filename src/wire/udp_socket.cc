#include "wire/udp_socket.h"

#include <arpa/inet.h>

#include "core/base/check.h"

namespace pagelend {
namespace {

sockaddr_in to_socket_address(const Address& address) {
  return {
      .sin_family = AF_INET, .sin_port = htons(address.port), .sin_addr = {htonl(address.host)}};
}

Address to_address(const sockaddr_in& address) {
  return {ntohl(address.sin_addr.s_addr), ntohs(address.sin_port)};
}

sockaddr* generic(sockaddr_in& address) {
  return reinterpret_cast<sockaddr*>(&address);  // NOLINT(*-reinterpret-cast)
}

bool set_option(const Fd& socket, int level, int option, int value) {
  return setsockopt(socket.get(), level, option, &value, sizeof value) == 0;
}

Fd bind_socket(const Address& address) {
  Fd fd(must(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "socket"));
  for (const auto [forced, capped] :
       {std::array{SO_RCVBUFFORCE, SO_RCVBUF}, std::array{SO_SNDBUFFORCE, SO_SNDBUF}}) {
    if (!set_option(fd, SOL_SOCKET, forced, UdpSocket::kBufferBytes)) {
      set_option(fd, SOL_SOCKET, capped, UdpSocket::kBufferBytes);
    }
  }
  set_option(fd, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DONT);
  sockaddr_in local = to_socket_address(address);
  std::array<char, INET_ADDRSTRLEN> host{};
  inet_ntop(AF_INET, &local.sin_addr, host.data(), host.size());
  must(bind(fd.get(), generic(local), sizeof local), "cannot listen on UDP {}:{}", host.data(),
       address.port);
  return fd;
}

}  // namespace

template <size_t kCount, size_t kBytes>
UdpSocket::Batch<kCount, kBytes>::Batch()
    : buffer(std::make_unique_for_overwrite<std::array<std::byte, kBytes>>()) {
  for (size_t i = 0; i < kCount; ++i) {
    messages.at(i).msg_hdr = {.msg_name = &addresses.at(i),
                              .msg_namelen = sizeof(sockaddr_in),
                              .msg_iov = &parts.at(i),
                              .msg_iovlen = 1};
  }
}

UdpSocket::UdpSocket(EventLoop& loop, Address address, WireCounters& counters, Receiver receiver)
    : counters_(counters),
      receiver_(std::move(receiver)),
      deputy_(loop.deputy()),
      shared_(std::make_shared<Shared>(bind_socket(address))),
      flush_(loop.timers(), [this] { flush(); }),
      readable_(loop, fd(), EPOLLIN, [this](uint32_t) { receive(); }) {
  for (size_t i = 0; i < kReceiveBatch; ++i) {
    in_.parts.at(i) = {&in_.buffer->at(i * kMaxDatagramBytes), kMaxDatagramBytes};
  }
}

Address UdpSocket::address() const {
  sockaddr_in local{};
  socklen_t size = sizeof local;
  must(getsockname(fd(), generic(local), &size), "getsockname");
  return to_address(local);
}

MutableBytes UdpSocket::prepare(size_t bytes) {
  PL_CHECK(bytes <= kMaxDatagramBytes);
  if (queued_ == kSendBatch || queued_bytes_ + bytes > kSendBytes) flush();
  const MutableBytes space = MutableBytes(*out_.buffer).subspan(queued_bytes_, bytes);
  out_.parts.at(queued_) = {space.data(), bytes};
  return space;
}

void UdpSocket::send(const Address& to, bool is_reply) {
  const auto [start, bytes] = out_.parts.at(queued_);
  ++counters_.sent;
  counters_.sent_bytes += bytes;
  if (!is_reply && bytes <= kShortBytes) {
    flush();
    return delegate(to, {static_cast<std::byte*>(start), bytes});
  }
  out_.addresses.at(queued_++) = to_socket_address(to);
  queued_bytes_ += bytes;
  flush_.no_later_than(Time{});
}

void UdpSocket::delegate(const Address& to, Bytes datagram) {
  deputy_.delegate([shared = shared_, on_leaving = on_leaving, address = to_socket_address(to),
                    bytes = std::vector(datagram.begin(), datagram.end())]() mutable {
    if (on_leaving != nullptr) on_leaving(bytes);
    const int fd = shared->fd.get();
    if (sendto(fd, bytes.data(), bytes.size(), 0, generic(address), sizeof address) < 0) {
      ++shared->unsent;
    }
  });
  if (shared_->unsent > 0) counters_.unsent += shared_->unsent.exchange(0);
}

void UdpSocket::flush() {
  for (size_t next = 0; next < queued_;) {
    const int sent = sendmmsg(fd(), &out_.messages.at(next), queued_ - next, 0);
    if (sent <= 0) ++counters_.unsent;
    next += std::max(sent, 1);
  }
  queued_ = 0;
  queued_bytes_ = 0;
  flush_.cancel();
}

void UdpSocket::receive() {
  for (int round = 0; round < kReceiveRounds; ++round) {
    const int count = recvmmsg(fd(), in_.messages.data(), kReceiveBatch, 0, nullptr);
    for (int i = 0; i < count; ++i) {
      const size_t bytes = in_.messages.at(i).msg_len;
      ++counters_.received;
      counters_.received_bytes += bytes;
      receiver_(to_address(in_.addresses.at(i)),
                {static_cast<std::byte*>(in_.parts.at(i).iov_base), bytes});
    }
    if (count < static_cast<int>(kReceiveBatch)) return;
  }
}

}  // namespace pagelend
