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
  set_option(fd, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DONT);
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

/// The kernel may hand over several packets of one sender at once. All but the last are this long.
size_t packet_bytes(const mmsghdr& message) {
  const cmsghdr* control = CMSG_FIRSTHDR(&message.msg_hdr);
  int bytes = static_cast<int>(message.msg_len);
  if (control != nullptr) std::memcpy(&bytes, CMSG_DATA(control), sizeof bytes);
  return static_cast<size_t>(bytes);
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
    : timers_(loop.timers()),
      workers_(loop.workers()),
      counters_(counters),
      receiver_(std::move(receiver)),
      fd_(bind_socket(address)),
      sender_(loop.workers(), fd(), counters.unsent),
      flush_(loop.timers(), [this] { flush(); }),
      readable_(loop, fd(), EPOLLIN, [this](uint32_t) { receive(); }) {
  for (size_t i = 0; i < kReceiveBatch; ++i) {
    in_.parts.at(i) = {&in_.buffer->at(i * kReceiveBytes), kReceiveBytes};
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

void UdpSocket::send(const Address& to, const Outgoing& message) {
  const auto [start, bytes] = out_.parts.at(queued_);
  const MutableBytes datagram(static_cast<std::byte*>(start), bytes);
  ++counters_.sent;
  counters_.sent_bytes += bytes;
  workers_.progressed(bytes);
  if (const size_t room = paths_.room_for(bytes, to, timers_.now());
      bytes > room || message.any_order) {
    flush();
    return message.any_order ? sender_.send_soon(to, datagram, room)
                             : sender_.send(to, datagram, room);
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

void UdpSocket::listen() {
  receive();
  readable_.set_events(EPOLLIN);
}

void UdpSocket::receive() {
  for (int round = 0; round < kReceiveRounds; ++round) {
    std::array<Control, kReceiveBatch> controls{};
    for (size_t i = 0; i < kReceiveBatch; ++i) {
      in_.messages.at(i).msg_hdr.msg_control = &controls.at(i);
      in_.messages.at(i).msg_hdr.msg_controllen = sizeof controls.at(i);
    }
    const int count = recvmmsg(fd(), in_.messages.data(), kReceiveBatch, 0, nullptr);
    for (int i = 0; i < count; ++i) {
      const mmsghdr& message = in_.messages.at(i);
      const size_t each = packet_bytes(message);
      MutableBytes rest(static_cast<std::byte*>(in_.parts.at(i).iov_base), message.msg_len);
      while (!rest.empty()) {
        const MutableBytes packet = rest.first(std::min(each, rest.size()));
        rest = rest.subspan(packet.size());
        take(to_address(in_.addresses.at(i)), packet);
      }
    }
    if (count < static_cast<int>(kReceiveBatch)) break;
  }
  joiner_.expire(timers_.now());
  counters_.incomplete = joiner_.lost();
}

void UdpSocket::take(const Address& from, MutableBytes packet) {
  std::optional<std::vector<std::byte>> joined;
  if (is_piece(packet)) {
    joined = joiner_.add(from, packet, timers_.now());
    if (!joined) return;
    packet = *joined;
  }
  ++counters_.received;
  counters_.received_bytes += packet.size();
  workers_.progressed(packet.size());
  receiver_(from, packet);
}

}  // namespace pagelend
