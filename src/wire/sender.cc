#include "wire/sender.h"

#include <netinet/udp.h>

#include "wire/pieces.h"
#include "wire/socket_address.h"

namespace pagelend {
namespace {

constexpr Duration kCostOfCall = 6us;
constexpr Duration kCostOfPage = 1us;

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
  if (sendmsg(socket, &all, 0) >= 0) return true;
  for (size_t first = 0; first < parts.size(); first += 2) {
    const msghdr one{&address, sizeof address, &parts[first], 2};
    if (sendmsg(socket, &one, 0) < 0) return false;
  }
  return true;
}

}  // namespace

Sender::Sender(WorkerPool& workers, int socket, uint64_t& unsent)
    : workers_(workers), socket_(socket), unsent_(unsent) {
  workers_.add(*this);
}

Sender::~Sender() { workers_.remove(*this); }

void Sender::send(const Address& to, MutableBytes datagram, size_t room) {
  if (!transmit(to, datagram, room)) ++unsent_;
}

MutableBytes Sender::prepare(size_t bytes, bool awaited) {
  const Duration cost = kCostOfCall + kCostOfPage * static_cast<int>(bytes / kPageBytes);
  if (!workers_.takes(cost, awaited)) return {};
  if (ring_.vacancy() == nullptr) collect();
  Task* task = ring_.vacancy();
  if (task == nullptr) return {};
  if (task->space.size() < bytes) task->space = std::vector<std::byte>(bytes);
  return task->datagram = MutableBytes(task->space).first(bytes);
}

void Sender::send_prepared(const Address& to, size_t room) {
  Task* task = ring_.vacancy();
  task->to = to;
  task->room = room;
  ring_.post();
}

bool Sender::run_one() {
  Task* task = ring_.take();
  if (task == nullptr) return false;
  task->sent = transmit(task->to, task->datagram, task->room);
  ring_.finish(*task);
  return true;
}

bool Sender::collect() {
  ring_.collect([this](const Task& task) {
    if (!task.sent) ++unsent_;
    return true;
  });
  return !ring_.empty();
}

bool Sender::transmit(const Address& to, MutableBytes datagram, size_t room) {
  if (on_leaving != nullptr) on_leaving(datagram);
  sockaddr_in address = to_socket_address(to);
  if (datagram.size() > room)
    return send_pieces(socket_, address, cut(datagram, room, ++last_cut_));
  return sendto(socket_, datagram.data(), datagram.size(), 0, generic(address), sizeof address) >=
         0;
}

}  // namespace pagelend
