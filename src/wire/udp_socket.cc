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
/// In one turn, so that a flood does not starve faults.
constexpr int kMostReads = 64;

bool set_option(const Fd& socket, int level, int option, int value) {
  return setsockopt(socket.get(), level, option, &value, sizeof value) == 0;
}

}  // namespace

Fd bind_udp(const Address& address, Port port) {
  Fd fd(must(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "socket"));
  for (const auto [forced, capped] :
       {std::array{SO_RCVBUFFORCE, SO_RCVBUF}, std::array{SO_SNDBUFFORCE, SO_SNDBUF}}) {
    if (!set_option(fd, SOL_SOCKET, forced, UdpSocket::kBufferBytes)) {
      set_option(fd, SOL_SOCKET, capped, UdpSocket::kBufferBytes);
    }
  }
  set_option(fd, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DO);
  set_option(fd, SOL_UDP, UDP_GRO, 1);
  if (port == Port::shared) set_option(fd, SOL_SOCKET, SO_REUSEPORT, 1);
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

std::optional<Packets> read_packets(int socket, PacketRoom& room) {
  sockaddr_in from{};
  iovec part{room.data(), room.size()};
  Control control{};
  msghdr message{&from, sizeof from, &part, 1, &control, sizeof control};
  const ssize_t bytes = recvmsg(socket, &message, 0);
  if (bytes < 0) return std::nullopt;
  return packets_in(message, static_cast<size_t>(bytes));
}

UdpSocket::UdpSocket(EventLoop& loop, Address address, WireCounters& counters, Arrived arrived)
    : timers_(loop.timers()),
      counters_(counters),
      fd_(bind_udp(address)),
      arrived_(std::move(arrived)),
      readable_(loop, fd_.get(), EPOLLIN, [this](uint32_t) { receive(); }) {}

void UdpSocket::shape_packets(int dscp, std::optional<int> mtu) {
  set_dscp(fd_, dscp);
  if (mtu) sender_.paths().most_mtu = *mtu;
}

MutableBytes UdpSocket::prepare(size_t bytes) {
  PL_CHECK(bytes <= kMaxDatagramBytes);
  return sender_.prepare(bytes);
}

void UdpSocket::send(const Address& to, const Outgoing& /*message*/) {
  sender_.send(to, timers_.now());
}

void UdpSocket::listen() {
  receive();
  readable_.set_events(EPOLLIN);
}

void UdpSocket::receive() {
  for (int reads = 0; reads < kMostReads; ++reads) {
    const std::optional<Packets> packets = read_packets(fd_.get(), *room_);
    if (!packets) break;
    take(*packets);
  }
}

void UdpSocket::take(const Packets& packets) {
  joiner_.unpack(packets, timers_.now(), [&](MutableBytes datagram) {
    ++counters_.received;
    counters_.received_bytes += datagram.size();
    arrived_(packets.from, datagram);
  });
  counters_.incomplete = joiner_.lost();
}

}  // namespace pagelend
