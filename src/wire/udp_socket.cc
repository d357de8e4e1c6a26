#include "wire/udp_socket.h"

#include <arpa/inet.h>
#include <netinet/udp.h>

#include <thread>

#include "core/base/check.h"
#include "wire/socket_address.h"

namespace pagelend {
namespace {

/// A daemon that dies while it starts a scout leaves that child with its descriptors for a moment.
constexpr Duration kMaxWaitForPort = 2s;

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
  set_option(fd, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DO);
  set_option(fd, SOL_UDP, UDP_GRO, 1);
  sockaddr_in local = to_socket_address(address);
  std::array<char, INET_ADDRSTRLEN> host{};
  inet_ntop(AF_INET, &local.sin_addr, host.data(), host.size());
  int bound = -1;
  for (const Time deadline = Time::clock::now() + kMaxWaitForPort;;
       std::this_thread::sleep_for(2ms)) {
    bound = bind(fd.get(), generic(local), sizeof local);
    if (bound == 0 || errno != EADDRINUSE || Time::clock::now() > deadline) break;
  }
  must(bound, "cannot listen on UDP {}:{}", host.data(), address.port);
  return fd;
}

}  // namespace

UdpSocket::Batch::Batch()
    : buffer(std::make_unique_for_overwrite<std::array<std::byte, kSendBytes>>()) {
  for (size_t i = 0; i < kSendBatch; ++i) {
    messages.at(i).msg_hdr = {.msg_name = &addresses.at(i),
                              .msg_namelen = sizeof(sockaddr_in),
                              .msg_iov = &parts.at(i),
                              .msg_iovlen = 1};
  }
}

UdpSocket::UdpSocket(EventLoop& loop, Address address, WireCounters& counters, PageLanding& landing,
                     Arrived arrived)
    : timers_(loop.timers()),
      counters_(counters),
      fd_(bind_socket(address)),
      sender_(loop.workers(), fd(), counters.unsent),
      flush_(loop.timers(), [this] { flush(); }),
      receiver_(loop, fd(), counters, landing, std::move(arrived)) {}

void UdpSocket::shape_packets(int dscp, std::optional<int> mtu) {
  set_option(fd_, IPPROTO_IP, IP_TOS, dscp * 4);
  paths_.most_mtu = mtu.value_or(paths_.most_mtu);
}

Address UdpSocket::address() const {
  sockaddr_in local{};
  socklen_t size = sizeof local;
  must(getsockname(fd(), generic(local), &size), "getsockname");
  return to_address(local);
}

MutableBytes UdpSocket::prepare(size_t bytes, const Outgoing& message) {
  PL_CHECK(bytes <= kMaxDatagramBytes);
  for_worker_ = 0;  // The last one may never have been sent.
  if (message.any_order) {
    // Pages that threads wait for come singly.
    const bool in_bulk = bytes > 2 * kPageBytes || receiver_.is_left_to_workers();
    const MutableBytes space = sender_.prepare(bytes, !in_bulk);
    for_worker_ = space.size();
    if (for_worker_ > 0) return space;
  }
  if (queued_ == kSendBatch || queued_bytes_ + bytes > kSendBytes) flush();
  const MutableBytes space = MutableBytes(*out_.buffer).subspan(queued_bytes_, bytes);
  out_.parts.at(queued_) = {space.data(), bytes};
  return space;
}

void UdpSocket::send(const Address& to, const Outgoing& message) {
  ++counters_.sent;
  if (const size_t bytes = std::exchange(for_worker_, 0); bytes > 0) {
    counters_.sent_bytes += bytes;
    flush();
    return sender_.send_prepared(to, paths_.room_for(bytes, to, timers_.now()));
  }
  const auto [start, bytes] = out_.parts.at(queued_);
  counters_.sent_bytes += bytes;
  if (const size_t room = paths_.room_for(bytes, to, timers_.now());
      bytes > room || message.any_order) {
    flush();
    return sender_.send(to, {static_cast<std::byte*>(start), bytes}, room);
  }
  out_.addresses.at(queued_++) = to_socket_address(to);
  queued_bytes_ += bytes;
  flush_.no_later_than(Time{});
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

}  // namespace pagelend
