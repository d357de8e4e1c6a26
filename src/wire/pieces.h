#pragma once

// Datagrams that exceed the MTU travel in pieces of ours, not in IP fragments. The kernel keeps an
// incomplete set of fragments for 30 s, and once it has 4 MB of them it takes no more from anyone.

#include <sys/socket.h>

#include <optional>
#include <vector>

#include "core/base/types.h"

namespace pagelend {

/// Starts each piece. Nothing vouches for it, so a wrong one spoils a datagram, which is then lost.
struct PieceHeader {
  /// No protocol version is this.
  static constexpr uint8_t kMarker = 255;
  static constexpr size_t kMaxPieces = 64;

  uint8_t marker = kMarker;
  uint8_t index = 0;
  /// How much of the datagram each piece but the last has.
  uint16_t step = 0;
  uint32_t datagram_bytes = 0;
  /// Tells the datagram from the sender's others.
  uint32_t number = 0;
};

struct Piece {
  PieceHeader header;
  Bytes part;
};

/// Each piece, with its header, has at most `room` bytes, unless that would take too many.
std::vector<Piece> cut(Bytes datagram, size_t room, uint32_t number);

bool is_piece(Bytes packet);

/// If these packets, all but the last `each` bytes long, are one datagram's pieces in order, it
/// makes that datagram of them. Otherwise it changes nothing, and gives nothing.
MutableBytes join_in_place(MutableBytes packets, size_t each);

/// What one call has taken: packets of one sender, all but the last `each` bytes long.
struct Packets {
  template <class Use>
  void for_each(Use use) const {
    for (MutableBytes rest = bytes; !rest.empty();) {
      const MutableBytes packet = rest.first(std::min(each, rest.size()));
      rest = rest.subspan(packet.size());
      use(packet);
    }
  }

  Address from;
  MutableBytes bytes;
  size_t each = 0;
};

/// Those that the kernel has put into a message of one part, joined in place if they can be.
Packets packets_in(msghdr& message, size_t bytes);

/// Puts datagrams together again, whatever the order of their pieces. It does no I/O.
class Joiner {
 public:
  static constexpr size_t kMaxUnfinished = 128;

  explicit Joiner(size_t max_datagram_bytes) : max_datagram_bytes_(max_datagram_bytes) {}

  /// Gives the datagram that this piece completes, if it does.
  std::optional<std::vector<std::byte>> add(const Address& from, Bytes packet, Time now);
  /// Calls `use(datagram)` for each that is among the packets, or that they complete.
  template <class Use>
  void unpack(const Packets& packets, Time now, Use use) {
    packets.for_each([&](MutableBytes packet) {
      if (!is_piece(packet)) {
        use(packet);
      } else if (auto joined = add(packets.from, packet, now)) {
        use(*joined);
      }
    });
    expire(now);
  }
  /// Gives up on datagrams whose pieces have long stopped coming.
  void expire(Time now);

  size_t unfinished() const { return unfinished_.size(); }
  /// Datagrams that it has given up on, and pieces that made no sense.
  uint64_t lost() const { return lost_; }

 private:
  struct Unfinished {
    Address from;
    PieceHeader header;
    /// One bit for each piece.
    uint64_t missing;
    Time heard;
    std::vector<std::byte> datagram;
  };

  bool make_room(const Address& from, Time now);

  size_t max_datagram_bytes_;
  /// In the order in which they began.
  std::vector<Unfinished> unfinished_;
  uint64_t lost_ = 0;
};

}  // namespace pagelend
