#include "wire/serving_thread.h"

#include <csignal>

#include "os/time_slice.h"

namespace pagelend {

ServingThread::ServingThread(UdpTransport& transport, const FetchSocket& socket, Serving& serving)
    : transport_(transport), socket_(socket), clerk_(serving, *this) {
  if (transport.local_) model_.emplace(transport.local_->model());
  sender_.paths().most_mtu = transport.socket_.most_mtu();
  thread_ = std::jthread([this] { run(); });
}

void ServingThread::run() {
  pthread_setname_np(pthread_self(), "pagelend-serve");
  sigset_t all;
  sigfillset(&all);
  pthread_sigmask(SIG_BLOCK, &all, nullptr);
  ask_for_short_time_slices();
  const auto room = std::make_unique_for_overwrite<PacketRoom>();
  while (duty_ != Duty::none) {
    const std::optional<Packets> packets = read_packets(socket_.fd(), *room);
    if (!packets) {
      if (is_dismissed()) break;
      continue;
    }
    now_ = Time::clock::now();
    follow_settings();
    packets->for_each([&](MutableBytes packet) { take(packets->from, packet); });
    transport_.envelope_.count(std::exchange(counters_, {}));
    worked_ += (Time::clock::now() - now_).count();
  }
  is_over_ = true;
}

void ServingThread::follow_settings() {
  transport_.shard_ports_.follow(revision_, [this](const ShardPorts::Settings& settings) {
    socket_.set_dscp(settings.dscp);
    if (model_) model_->set_faults(settings.faults);
  });
}

// Only the loop joins pieces, and holds what is not due yet.
void ServingThread::take(const Address& from, MutableBytes packet) {
  UdpTransport* transport = &transport_;
  if (!Envelope::is_fetch(packet)) {
    return transport->post(
        packet, [=](MutableBytes copy) { transport->socket_.take({from, copy, copy.size()}); });
  }
  ++counters_.received;
  counters_.received_bytes += packet.size();
  const auto arrival = model_ ? model_->arrive(packet, now_) : LinkModel::Arrival{packet};
  if (!arrival) return;
  if (arrival->again || arrival->due > now_) {
    return transport->post(arrival->datagram, [=, held = *arrival](MutableBytes copy) mutable {
      held.datagram = copy;
      transport->local_->take(from, held);
    });
  }
  const auto opened = transport->open(from, arrival->datagram);
  if (!opened) return;
  origin_ = {from, arrival->node, arrival->left};
  asker_ = opened->from;
  ++requests_;
  clerk_.answer(asker_, opened->header);
}

void ServingThread::send(const Peer& to, const Outgoing& message) {
  const size_t bytes = Envelope::size_of(message);
  reply_ = sender_.prepare(bytes + (model_ ? LinkModel::kStampBytes : 0));
  transport_.envelope_.wrap(transport_.kind_of(message), to.boot, message, reply_.first(bytes));
}

void ServingThread::flush() {
  if (model_) {
    auto stamps = model_->leave(origin_.node, reply_.size());
    if (!stamps) return;
    if (origin_.node != transport_.self().address)
      stamps->due = origin_.left + model_->shape().round_trip;
    LinkModel::put(*stamps, reply_);
  }
  sender_.send(asker_.address, now_);
}

void ServingThread::leave_to_loop(Bytes header) {
  transport_.post(header, [transport = &transport_, origin = origin_, from = asker_](Bytes copy) {
    const auto deliver = [&] { transport->deliver({Envelope::Kind::message, from, copy}); };
    transport->local_ ? transport->local_->while_delivering(origin, deliver) : deliver();
  });
}

}  // namespace pagelend
