#pragma once

#include "core/owner/shard_link.h"
#include "sim/world/host.h"

namespace pagelend::sim {

/// A shard's link, on the simulated network. Its thread can lose its core at each call.
class NetworkLink final : public ShardLink {
 public:
  NetworkLink(Host& host, BootId boot, std::function<Time()> clock, size_t window)
      : host_(host), self_{host.peer().address, boot}, clock_(std::move(clock)), window_(window) {}

  bool ask(Ticket ticket, const Locator& locator, bool is_awaited) override;
  bool has_room_ahead() const override { return requests_.size() < window_; }
  void flush() override;
  void receive(const Answered& answered) override;
  void forget(Ticket ticket) override { requests_.erase(ticket); }
  Wait wait() const override;

  /// What has come to its socket.
  std::deque<Packet> packets;

 private:
  struct Request {
    /// It tells the request from its ticket's others.
    Ticket number;
    Locator locator;
    Time sent = kNever;
  };

  void answer(Ticket ticket, ShardFetch::End end, Bytes page, const FetchedPages& reply,
              const Answered& answered);

  Host& host_;
  Peer self_;
  std::function<Time()> clock_;
  size_t window_;
  Ticket asked_ = 0;
  std::map<Ticket, Request> requests_;
};

}  // namespace pagelend::sim
