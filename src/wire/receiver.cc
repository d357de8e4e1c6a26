#include "wire/receiver.h"

#include <sys/socket.h>

#include "wire/socket_address.h"

namespace pagelend {
namespace {

/// In one turn, so that a flood does not starve faults.
constexpr int kMostReads = 64;
/// What the loop has no time for is left in the kernel.
constexpr size_t kMostInboxBytes = 256 * size_t{1024};

}  // namespace

Receiver::Receiver(EventLoop& loop, int socket, WireCounters& counters, PageLanding& landing,
                   Link::Arrived arrived)
    : timers_(loop.timers()),
      workers_(loop.workers()),
      socket_(socket),
      counters_(counters),
      landing_(landing),
      arrived_(std::move(arrived)),
      readable_(loop, socket, EPOLLIN, [this](uint32_t) { receive(); }) {
  workers_.add(*this);
}

void Receiver::listen() {
  if (is_left_to_workers()) return;
  receive();
  readable_.set_events(EPOLLIN);
}

std::optional<Packets> Receiver::read(Room& room) const {
  sockaddr_in from{};
  iovec part{room.data(), room.size()};
  Control control{};
  msghdr message{&from, sizeof from, &part, 1, &control, sizeof control};
  const ssize_t bytes = recvmsg(socket_, &message, 0);
  if (bytes < 0) return std::nullopt;
  return packets_in(message, static_cast<size_t>(bytes));
}

void Receiver::receive() {
  for (int reads = 0; reads < kMostReads; ++reads) {
    const std::optional<Packets> packets = read(*room_);
    if (!packets) break;
    hand_over(*packets);
  }
}

bool Receiver::run_one() {
  Room room;  // NOLINT(*-member-init): the kernel fills it.
  ++reading_;
  std::optional<Packets> packets;
  if (is_left_to_workers() && inbox_bytes_ < kMostInboxBytes) packets = read(room);
  if (is_dry_ == packets.has_value()) is_dry_ = !packets;
  if (packets) {
    MutableBytes rest = packets->bytes;
    if (packets->each == rest.size()) rest = landing_.unload(rest);
    packets->unloaded = packets->bytes.size() - rest.size();
    packets->bytes = rest;
    const std::scoped_lock lock(inbox_mutex_);
    inbox_.packets.push_back(*packets);
    inbox_.bytes.insert(inbox_.bytes.end(), rest.begin(), rest.end());
    inbox_bytes_ += sizeof(Packets) + rest.size();
  }
  --reading_;
  return packets.has_value();
}

bool Receiver::collect() {
  const bool leaves = workers_.on_duty() && (is_left_to_workers() || landing_.expects_any());
  if (leaves != is_left_to_workers()) {
    is_left_to_workers_ = leaves;
    readable_.set_events(leaves ? 0U : uint32_t{EPOLLIN});
    opened_ = {};
  }
  const bool more_may_come = leaves || reading_ > 0;
  if (inbox_bytes_ > 0) empty_inbox();
  return more_may_come || inbox_bytes_ > 0;
}

void Receiver::empty_inbox() {
  if (const std::unique_lock lock(inbox_mutex_, std::try_to_lock); lock) {
    std::swap(opened_, inbox_);
    inbox_bytes_ = 0;
  }
  MutableBytes rest = opened_.bytes;
  for (Packets& packets : opened_.packets) {
    packets.bytes = rest.first(packets.bytes.size());
    rest = rest.subspan(packets.bytes.size());
    hand_over(packets);
  }
  opened_.packets.clear();
  opened_.bytes.clear();
}

void Receiver::hand_over(const Packets& packets) {
  joiner_.unpack(packets, timers_.now(), [&](MutableBytes datagram) {
    ++counters_.received;
    counters_.received_bytes += datagram.size() + packets.unloaded;
    arrived_(packets.from, datagram, packets.unloaded);
  });
  counters_.incomplete = joiner_.lost();
}

}  // namespace pagelend
