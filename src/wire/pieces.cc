#include "wire/pieces.h"

#include <algorithm>
#include <cstring>

#include "wire/socket_address.h"

namespace pagelend {
namespace {

static_assert(std::has_unique_object_representations_v<PieceHeader>);

/// A sender's pieces leave in order, so one that so many datagrams have passed is not coming.
constexpr ptrdiff_t kMaxFromOneSender = 8;
constexpr Duration kLongestGap = 200ms;
/// Longer than a full link takes to bring one piece each of all unfinished datagrams.
constexpr Duration kUsualGap = 2ms;

size_t divide_up(size_t bytes, size_t by) { return (bytes + by - 1) / by; }

}  // namespace

std::vector<Piece> cut(Bytes datagram, size_t room, uint32_t number) {
  const size_t step = std::max(room - std::min(room, sizeof(PieceHeader)),
                               divide_up(datagram.size(), PieceHeader::kMaxPieces));
  std::vector<Piece> pieces;
  for (size_t at = 0; at < datagram.size(); at += step) {
    pieces.push_back({{.index = static_cast<uint8_t>(pieces.size()),
                       .step = static_cast<uint16_t>(step),
                       .datagram_bytes = static_cast<uint32_t>(datagram.size()),
                       .number = number},
                      datagram.subspan(at, std::min(step, datagram.size() - at))});
  }
  return pieces;
}

bool is_piece(Bytes packet) {
  return packet.size() > sizeof(PieceHeader) && packet.front() == std::byte{PieceHeader::kMarker};
}

MutableBytes join_in_place(MutableBytes packets, size_t each) {
  if (!is_piece(packets)) return {};
  PieceHeader due;
  std::memcpy(static_cast<void*>(&due), packets.data(), sizeof due);
  const size_t bytes = due.datagram_bytes;
  if (due.step == 0 || each != sizeof due + due.step) return {};
  const size_t count = divide_up(bytes, due.step);
  if (count > PieceHeader::kMaxPieces || packets.size() != bytes + count * sizeof due) return {};
  for (size_t index = 0; index < count; ++index) {
    due.index = static_cast<uint8_t>(index);
    if (std::memcmp(&packets[index * each], &due, sizeof due) != 0) return {};
  }
  for (size_t index = 0, at = 0; index < count; ++index, at += due.step) {
    std::memmove(&packets[at], &packets[index * each + sizeof due],
                 std::min<size_t>(due.step, bytes - at));
  }
  return packets.first(bytes);
}

Packets packets_in(msghdr& message, size_t bytes) {
  int each = static_cast<int>(bytes);
  if (const cmsghdr* several = CMSG_FIRSTHDR(&message))
    std::memcpy(&each, CMSG_DATA(several), sizeof each);
  const Address from = to_address(*static_cast<sockaddr_in*>(message.msg_name));
  const MutableBytes all(static_cast<std::byte*>(message.msg_iov->iov_base), bytes);
  const MutableBytes joined = join_in_place(all, static_cast<size_t>(each));
  return joined.empty() ? Packets{from, all, static_cast<size_t>(each)}
                        : Packets{from, joined, joined.size()};
}

std::optional<std::vector<std::byte>> Joiner::add(const Address& from, Bytes packet, Time now) {
  PieceHeader header;
  std::memcpy(static_cast<void*>(&header), packet.data(), sizeof header);
  const Bytes part = packet.subspan(sizeof header);
  const size_t bytes = header.datagram_bytes;
  const size_t at = size_t{header.index} * header.step;
  if (bytes > max_datagram_bytes_ || bytes > PieceHeader::kMaxPieces * header.step || at >= bytes ||
      part.size() != std::min<size_t>(header.step, bytes - at)) {
    ++lost_;
    return std::nullopt;
  }

  const auto is_its = [&](const Unfinished& each) {
    return each.header.number == header.number && each.from == from &&
           each.header.step == header.step && each.datagram.size() == bytes;
  };
  auto found = std::find_if(unfinished_.rbegin(), unfinished_.rend(), is_its);
  if (found == unfinished_.rend()) {
    if (!make_room(from, now)) return std::nullopt;
    const uint64_t all = ~uint64_t{0} >> (PieceHeader::kMaxPieces - divide_up(bytes, header.step));
    unfinished_.push_back({from, header, all, now, std::vector<std::byte>(bytes)});
    found = unfinished_.rbegin();
  }
  std::copy(part.begin(), part.end(), &found->datagram[at]);
  found->heard = now;
  found->missing &= ~(uint64_t{1} << header.index);
  if (found->missing != 0) return std::nullopt;
  std::vector<std::byte> datagram = std::move(found->datagram);
  unfinished_.erase(std::next(found).base());
  return datagram;
}

// If too many senders' pieces alternate, turning new ones away lets the others finish.
bool Joiner::make_room(const Address& from, Time now) {
  auto victim = unfinished_.end();
  if (std::ranges::count(unfinished_, from, &Unfinished::from) == kMaxFromOneSender) {
    victim = std::ranges::find(unfinished_, from, &Unfinished::from);
  } else if (unfinished_.size() == kMaxUnfinished) {
    victim = std::ranges::min_element(unfinished_, {}, &Unfinished::heard);
    if (now - victim->heard < kUsualGap) return false;
  } else {
    return true;
  }
  unfinished_.erase(victim);
  ++lost_;
  return true;
}

void Joiner::expire(Time now) {
  lost_ += std::erase_if(unfinished_,
                         [&](const Unfinished& each) { return now - each.heard > kLongestGap; });
}

}  // namespace pagelend
