#pragma once

#include <deque>
#include <map>

#include "ahead/lines/line_desk.h"
#include "wire/shard_socket.h"

namespace pagelend::pager {

/// Asks lenders for lines from a port of its own, and decrypts them into the window. It tries once:
/// mirrors and second tries are LineClient's. The loop makes and destroys it.
class LineLink {
 public:
  /// Throws std::system_error.
  LineLink(ShardPorts& ports, LineDesk& desk, lines::SharedWindow& window)
      : owner_(ports.owner), desk_(desk), window_(window), socket_(ports) {}

  /// False if that lender has lately been slow.
  bool ask(const PlacedLine& line, const lines::SharedWindow::Origin& origin, Time now);
  /// Further lines would come after their thread needs them.
  bool is_full() const { return closed_.size() >= LineClient::kMaxClosedBatches; }
  void send_due(Time now);
  /// Adds the lines that have come, and those that will not.
  void receive(std::vector<EndedLine>& come, std::deque<PlacedLine>& failed);
  ShardLink::Wait wait(Time now) const;

 private:
  struct Line {
    PlacedLine placed;
    LineName name;
    uint64_t version = 0;
    EndedLine end;
  };
  struct Batch {
    uint16_t route = 0;
    std::vector<Line> lines;
    /// That of its most urgent line.
    Urgency urgency = Urgency::guess;
    /// When it may leave although it is not full, and later when it is delivered.
    Time due;
    Time sent;
    bool is_answered = false;
  };
  struct Lender {
    Batch open;
    Time rests_until;
    Duration rest{};
  };

  bool may_send(const Batch& batch, Time now) const;
  void send(Batch batch);
  void arrived(const Envelope::Opened& message, Time due);
  void decrypt(Batch& batch, Bytes payload, std::span<const uint8_t> missing);
  void report(const Batch& batch, Time now);

  Peer owner_;
  LineDesk& desk_;
  lines::SharedWindow& window_;
  ShardSocket socket_;
  size_t most_in_flight_ = socket_.pages_that_fit() * (kPageBytes / kLineBytes);
  /// By their routes.
  std::vector<Lender> lenders_;
  /// The routes that have an open batch.
  std::vector<uint16_t> open_;
  std::deque<Batch> closed_;
  std::map<Ticket, Batch> sent_;
  size_t in_flight_ = 0;
  Ticket last_ticket_ = 0;
  LinePace pace_;
  FetchLines request_{.owner = owner_};
  FetchedLines reply_;
  std::vector<std::byte> header_;
};

}  // namespace pagelend::pager
