#include "wire/udp_transport.h"

#include "wire/udp_shard_link.h"

namespace pagelend {

UdpTransport::UdpTransport(EventLoop& loop, const Peer& self, const KeyRing& keys,
                           std::optional<NetworkShape> shape)
    : loop_(loop),
      timers_(loop.timers()),
      socket_(loop, self.address, counters_,
              [this](const Address& from, MutableBytes datagram) {
                local_ ? local_->arrived(from, datagram) : receive(from, datagram);
              }),
      self_{socket_.address(), self.boot},
      envelope_(self_, keys, envelopes_counters_) {
  if (shape) {
    local_.emplace(loop, socket_, *shape,
                   [this](const Address& from, MutableBytes datagram) { receive(from, datagram); });
    shard_ports_.model = &local_->model();
  }
  shard_ports_.settings.keys = keys;
}

WireCounters UdpTransport::counters() const {
  WireCounters counters = envelope_.counters();
  return shard_ports_.counters_with(counters += counters_);
}

void UdpTransport::set_keys(const KeyRing& keys) {
  envelope_.set_keys(keys);
  shard_ports_.change([&](auto& settings) { settings.keys = keys; });
}

void UdpTransport::shape_packets(int dscp, std::optional<int> mtu) {
  socket_.shape_packets(dscp, mtu);
  shard_ports_.change([&](auto& settings) { settings.dscp = dscp; });
}

std::unique_ptr<ShardLink> UdpTransport::open_shard_link(ShardRoom& room) {
  return std::make_unique<UdpShardLink>(shard_ports_, room);
}

void UdpTransport::set_faults(NetworkFaults faults) {
  if (!local_) throw std::runtime_error("network faults can be injected in a local cluster only");
  shard_ports_.change([&](auto& settings) { settings.faults = faults; });
  local_->model().set_faults(std::move(faults));
}

void UdpTransport::send(const Peer& to, const Outgoing& message) {
  if (!to.boot) return ask_who(to, message);
  transmit(kind_of(message), to, message);
}

Envelope::Kind UdpTransport::kind_of(const Outgoing& message) const {
  if (covers_ && !message.payload.empty()) return Envelope::Kind::covered;
  return message.is_fetch ? Envelope::Kind::fetch : Envelope::Kind::message;
}

void UdpTransport::transmit(Envelope::Kind kind, const Peer& to, const Outgoing& message) {
  Link& link = local_ ? static_cast<Link&>(*local_) : socket_;
  envelope_.wrap(kind, to.boot, message, link.prepare(Envelope::size_of(message)));
  link.send(to.address, message);
}

void UdpTransport::ask_who(const Peer& to, const Outgoing& message) {
  while (!unbound_.empty() &&
         (unbound_.size() >= kMaxUnbound || unbound_.begin()->second.expires < timers_.now())) {
    unbound_.erase(unbound_.begin());
  }
  Unbound& kept =
      unbound_[++last_question_] = {.to = to,
                                    .expires = timers_.now() + kUnboundLife,
                                    .header = {message.header.begin(), message.header.end()},
                                    .is_reply = message.is_reply};
  for (const Bytes part : message.payload) {
    kept.payload.insert(kept.payload.end(), part.begin(), part.end());
  }
  transmit(Envelope::Kind::who, {to.address},
           {.header = std::as_bytes(std::span(&last_question_, 1))});
}

bool UdpTransport::heard_who(const Envelope::Opened& answer) {
  uint64_t question = 0;
  if (Bytes header = answer.header; !decode(header, question)) return false;
  const auto entry = unbound_.extract(question);
  if (entry && entry.mapped().expires >= timers_.now()) {
    const Unbound& kept = entry.mapped();
    const Bytes payload = kept.payload;
    send({kept.to.address, answer.from.boot},
         {.header = kept.header, .payload = {&payload, 1}, .is_reply = kept.is_reply});
  }
  return true;
}

void UdpTransport::receive(const Address& from, MutableBytes datagram) {
  if (const auto opened = open(from, datagram)) deliver(*opened);
}

std::optional<Envelope::Opened> UdpTransport::open(const Address& from, MutableBytes datagram) {
  auto opened = envelope_.open(datagram);
  // A tool that listens on every interface does not know its own address.
  if (opened && opened->from.address.host == INADDR_ANY) opened->from.address.host = from.host;
  return opened;
}

void UdpTransport::post(Bytes bytes, std::function<void(MutableBytes)> use) {
  constexpr size_t kBytesOfTask = 256;
  const size_t cost = bytes.size() + kBytesOfTask;
  if (posted_bytes_ > kMostPostedBytes) return;
  posted_bytes_ += cost;
  loop_.post(lifetime_.guard(
      [this, cost, use = std::move(use), copy = std::vector(bytes.begin(), bytes.end())]() mutable {
        posted_bytes_ -= cost;
        use(copy);
      }));
}

void UdpTransport::deliver(const Envelope::Opened& opened) {
  if (!dispatch(opened)) ++counters_.malformed;
}

bool UdpTransport::dispatch(const Envelope::Opened& opened) {
  switch (opened.kind) {
    case Envelope::Kind::message:
    case Envelope::Kind::covered:
    case Envelope::Kind::fetch:
      return router_ != nullptr && router_->deliver(opened.from, opened.header, opened.payload);
    case Envelope::Kind::who:
      if (opened.header.size() != sizeof last_question_) return false;
      transmit(Envelope::Kind::me, opened.from, {.header = opened.header, .is_reply = true});
      return true;
    case Envelope::Kind::me:
      return heard_who(opened);
  }
  return false;
}

}  // namespace pagelend
