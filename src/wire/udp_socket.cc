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

}  // namespace

Fd bind_udp(const Address& address) {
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

Address address_of(const Fd& socket) {
  sockaddr_in local{};
  socklen_t size = sizeof local;
  must(getsockname(socket.get(), generic(local), &size), "getsockname");
  return to_address(local);
}

void set_dscp(const Fd& socket, int dscp) { set_option(socket, IPPROTO_IP, IP_TOS, dscp * 4); }

UdpSocket::UdpSocket(EventLoop& loop, Address address, WireCounters& counters, PageLanding& landing,
                     Arrived arrived)
    : timers_(loop.timers()),
      counters_(counters),
      fd_(bind_udp(address)),
      loose_(loop.workers(), fd(), counters.unsent, Sender::Order::any),
      ordered_(loop.workers(), fd(), counters.unsent, Sender::Order::kept),
      receiver_(loop, fd(), counters, landing, std::move(arrived)) {}

void UdpSocket::shape_packets(int dscp, std::optional<int> mtu) {
  set_dscp(fd_, dscp);
  paths_.most_mtu = mtu.value_or(paths_.most_mtu);
}

MutableBytes UdpSocket::prepare(size_t bytes, const Outgoing& message) {
  PL_CHECK(bytes <= kMaxDatagramBytes);
  // Threads wait for an answer of a page or two, and a worker that naps would hold it up.
  if (message.any_order && message.labels.front() != 0 && bytes < 3 * kPageBytes)
    return loose_.prepare_own(bytes);
  // What threads wait for is asked for singly.
  constexpr size_t kShortRequest = 190;
  const bool awaited = message.any_order && !message.is_reply && bytes <= kShortRequest;
  return sender_of(message).prepare(bytes, awaited);
}

void UdpSocket::send(const Address& to, const Outgoing& message) {
  ++counters_.sent;
  counters_.sent_bytes += sender_of(message).send(to, paths_, timers_.now());
}

}  // namespace pagelend
