#include "wire/sender.h"

#include <netinet/udp.h>

#include "wire/paths.h"
#include "wire/pieces.h"
#include "wire/socket_address.h"

namespace pagelend {
namespace {

// The kernel or the network card makes packets of one call, unless the route is through IPsec or,
// before Linux 6.11, through a card that makes no checksums.
bool send_pieces(int socket, sockaddr_in address, std::vector<Piece> pieces) {
  std::vector<iovec> parts;
  for (auto& [header, part] : pieces) {
    parts.push_back({&header, sizeof header});
    parts.push_back({const_cast<std::byte*>(part.data()), part.size()});  // NOLINT(*-const-cast)
  }
  Control control{};
  const msghdr all{&address, sizeof address, parts.data(), parts.size(), &control, sizeof control};
  const auto each = static_cast<uint16_t>(sizeof(PieceHeader) + pieces.front().header.step);
  cmsghdr* segment = CMSG_FIRSTHDR(&all);
  segment->cmsg_len = CMSG_LEN(sizeof each);
  segment->cmsg_level = SOL_UDP;
  segment->cmsg_type = UDP_SEGMENT;
  std::memcpy(CMSG_DATA(segment), &each, sizeof each);
  if (sendmsg(socket, &all, MSG_DONTWAIT) >= 0) return true;
  for (size_t first = 0; first < parts.size(); first += 2) {
    const msghdr one{&address, sizeof address, &parts[first], 2};
    if (sendmsg(socket, &one, MSG_DONTWAIT) < 0) return false;
  }
  return true;
}

}  // namespace

MutableBytes Sender::prepare(size_t bytes) {
  if (space_.size() < bytes) space_.resize(bytes);
  return prepared_ = MutableBytes(space_).first(bytes);
}

void Sender::send(const Address& to, Time now) {
  ++counters_.sent;
  counters_.sent_bytes += prepared_.size();
  sockaddr_in address = to_socket_address(to);
  const size_t room = paths_.room_for(prepared_.size(), to, now);
  const bool is_sent = prepared_.size() > room
                           ? send_pieces(socket_, address, cut(prepared_, room, ++last_cut_))
                           : sendto(socket_, prepared_.data(), prepared_.size(), MSG_DONTWAIT,
                                    generic(address), sizeof address) >= 0;
  if (is_sent) return;
  ++counters_.unsent;
  paths_.forget();
}

}  // namespace pagelend
