#pragma once

#include "wire/shard_socket.h"

namespace pagelend {

/// The daemon's ShardLink. It asks a lender for pages only once that has answered its port in time,
/// and again only after each late request has been made up for by another such answer. So a dead,
/// slow or far lender, or a firewall in between, leaves the faults to the loop.
class UdpShardLink final : public ShardLink {
 public:
  UdpShardLink(ShardPorts& ports, ShardRoom& room)
      : owner_(ports.owner), room_(room), socket_(ports) {
    for (size_t page = pages_->size(); page-- > 0;) free_pages_.push_back(&pages_->at(page));
  }
  UdpShardLink(const UdpShardLink&) = delete;
  UdpShardLink& operator=(const UdpShardLink&) = delete;
  ~UdpShardLink() override { room_.in_flight -= open_count_; }

  bool ask(Ticket ticket, const Locator& locator, bool is_awaited) override;
  bool has_room_ahead() const override { return has_room(false); }
  void flush() override;
  void receive(const Answered& answered) override;
  void forget(Ticket ticket) override;
  Wait wait() const override;

 private:
  struct alignas(4096) Page : std::array<std::byte, kPageBytes> {};
  /// Enough for the answers that are held, and one batch of the socket's.
  using Pages = std::array<Page, 128>;
  struct Request {
    /// What lenders know it by: its ticket, and a count that tells it from that ticket's others.
    Ticket number = 0;
    /// The one of the three lists that has it, or null.
    std::vector<Ticket>* list = nullptr;
    SetId set;
    ShardFetch fetch;
    std::shared_ptr<PageCipher> cipher;
    Time sent;
    Time due;
    Page* page = nullptr;
  };
  struct Lender {
    bool is_answering = false;
    Time next_probe;
    Duration between_probes{};
    /// When the newest request that it has answered was sent.
    Time newest_answered;
  };

  bool has_room(bool is_awaited) const;
  bool is_answering(const Peer& peer);
  void move(Ticket ticket, std::vector<Ticket>* list);
  void arrived(const Envelope::Opened& message, Time due);
  Request* hold(Ticket number, const Peer& from, Time due, ShardFetch::End end);
  void give_up_on_late(Time now);
  void deliver(const Answered& answered);

  Peer owner_;
  ShardRoom& room_;
  ShardSocket socket_;
  size_t most_open_ = std::clamp<size_t>(socket_.pages_that_fit(), 1, kTickets);
  size_t open_count_ = 0;
  std::array<Request, kTickets> requests_;
  /// Requests that have not left, that have, oldest first, and whose answers are not yet given.
  std::vector<Ticket> batch_;
  std::vector<Ticket> sent_;
  std::vector<Ticket> held_;
  /// They are resident only as far as they have been used.
  std::unique_ptr<Pages> pages_ = std::make_unique_for_overwrite<Pages>();
  std::vector<Page*> free_pages_;
  tsl::robin_map<Peer, Lender, Hash> lenders_;
  /// When the socket was last found empty, and when the last probe will be late.
  Time emptied_at_;
  Time probes_until_;
  FetchPages request_{.owner = owner_};
  FetchedPages reply_;
  std::vector<std::byte> header_;
};

}  // namespace pagelend
