#include "wire/shard_socket.h"

#include "wire/udp_socket.h"

namespace pagelend {

ShardSocket::ShardSocket(ShardPorts& ports)
    : ports_(ports),
      fd_(bind_udp({ports.owner.address.host, 0})),
      joiner_(Link::kMaxDatagramBytes),
      voice_(ports.take_voice()) {
  voice_.envelope.move_to(address_of(fd_));
  if (ports.model != nullptr) model_.emplace(*ports.model);
}

// The kernel counts whole buffers: 16 KB for a page, or 4 KB for each of its six pieces.
size_t ShardSocket::pages_that_fit() const {
  int bytes = 0;
  socklen_t size = sizeof bytes;
  must(getsockopt(fd_.get(), SOL_SOCKET, SO_RCVBUF, &bytes, &size), "getsockopt");
  return static_cast<size_t>(bytes) / (3 * kPageBytes + 2048);
}

void ShardSocket::follow_settings() {
  ports_.follow(revision_, [this](const ShardPorts::Settings& settings) {
    voice_.envelope.set_keys(settings.keys);
    set_dscp(fd_, settings.dscp);
    if (model_) model_->set_faults(settings.faults);
  });
}

void ShardSocket::send(Envelope::Kind kind, const Peer& to, Bytes header) {
  follow_settings();
  auto& slot = slots_->out.at(unsent_count_);
  const Outgoing message{.header = header};
  const size_t wrapped = Envelope::size_of(message);
  const size_t bytes = wrapped + (model_ ? LinkModel::kStampBytes : 0);
  PL_CHECK(bytes <= slot.bytes.size());
  voice_.envelope.wrap(kind, to.boot, message, std::span(slot.bytes).first(wrapped));
  if (model_) {
    const auto stamps = model_->leave(to.address, bytes);
    if (!stamps) return;
    LinkModel::put(*stamps, std::span(slot.bytes).first(bytes));
  }
  slot.address = to_socket_address(to.address);
  unsent_.at(unsent_count_++) = {slot.header(bytes)};
  ++voice_.counters.sent;
  voice_.counters.sent_bytes += bytes;
  // A stamped request must leave when it says so, and not after others have woken their lenders.
  if (unsent_count_ == kSentAtOnce || least_round_trip() > 0ns) flush();
}

// The call stops at a datagram that the kernel does not take.
void ShardSocket::flush() {
  if (unsent_count_ == 0) return;
  for (auto rest = std::span(unsent_).first(std::exchange(unsent_count_, 0)); !rest.empty();) {
    const int sent = sendmmsg(fd_.get(), rest.data(), static_cast<unsigned>(rest.size()), 0);
    if (sent <= 0) ++voice_.counters.unsent;
    rest = rest.subspan(static_cast<size_t>(std::max(sent, 1)));
  }
  voice_.show_counters();
}

bool ShardSocket::receive(const Arrived& arrived) {
  std::array<mmsghdr, kReadAtOnce> batch;  // NOLINT(*-member-init)
  for (size_t at = 0; auto& slot : slots_->in) {
    msghdr& message = batch.at(at++).msg_hdr = slot.header(slot.bytes.size());
    message.msg_control = &slot.control;
    message.msg_controllen = sizeof slot.control;
  }
  const int count = recvmmsg(fd_.get(), batch.data(), kReadAtOnce, 0, nullptr);
  if (count <= 0) return false;
  follow_settings();
  const Time now = std::chrono::steady_clock::now();
  const uint64_t lost_before = joiner_.lost();
  for (size_t at = 0; std::cmp_less(at, count); ++at) {
    const Packets packets = packets_in(batch.at(at).msg_hdr, batch.at(at).msg_len);
    joiner_.unpack(packets, now,
                   [&](MutableBytes datagram) { open(packets.from, datagram, now, arrived); });
  }
  voice_.counters.incomplete += joiner_.lost() - lost_before;
  voice_.show_counters();
  return count == kReadAtOnce;
}

// A repeated datagram would only be counted as a replay, so none is made here.
void ShardSocket::open(const Address& from, MutableBytes datagram, Time now,
                       const Arrived& arrived) {
  ++voice_.counters.received;
  voice_.counters.received_bytes += datagram.size();
  const auto arrival = model_ ? model_->arrive(datagram, now) : LinkModel::Arrival{datagram};
  auto opened = arrival ? voice_.envelope.open(arrival->datagram) : std::nullopt;
  if (!opened) return;
  if (opened->from.address.host == INADDR_ANY) opened->from.address.host = from.host;
  arrived(*opened, arrival->due.value_or(Time()));
}

}  // namespace pagelend
