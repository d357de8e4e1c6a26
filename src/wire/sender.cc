#include "wire/sender.h"

#include <netinet/udp.h>

#include "wire/paths.h"
#include "wire/pieces.h"
#include "wire/socket_address.h"

namespace pagelend {
namespace {

constexpr Duration kCostOfCall = 2us;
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

Sender::Sender(WorkerPool& workers, int socket, uint64_t& unsent, Order order)
    : workers_(workers), socket_(socket), unsent_(unsent), order_(order) {
  workers_.add(*this);
}

Sender::~Sender() {
  workers_.remove(*this);
  while (Sender::run_one()) continue;
}

// The loop helps workers that lag, but does not wait for one that has lost its core.
MutableBytes Sender::prepare(size_t bytes, bool awaited) {
  const Duration cost = (awaited ? WorkerPool::kCostOfWaking : kCostOfCall) +
                        kCostOfPage * static_cast<int>(bytes / kPageBytes);
  is_for_worker_ = workers_.takes(cost, awaited) || !ring_.empty();
  prepared_ = find_space(bytes);
  for (bool helped = true; prepared_.empty() && helped;) {
    collect();
    prepared_ = find_space(bytes);
    helped = prepared_.empty() && run_one();
  }
  return prepared_.empty() ? prepare_own(bytes) : prepared_;
}

MutableBytes Sender::prepare_own(size_t bytes) {
  is_for_worker_ = false;
  if (spare_.size() < bytes) spare_.resize(bytes);
  return prepared_ = MutableBytes(spare_).first(bytes);
}

MutableBytes Sender::find_space(size_t bytes) {
  const MutableBytes space = *space_;
  if (ring_.empty()) return space.first(bytes);
  if (ring_.vacancy() == nullptr) return {};
  const auto oldest = static_cast<size_t>(ring_.oldest().datagram.data() - space.data());
  const bool has_wrapped = next_ <= oldest;
  if (next_ + bytes <= (has_wrapped ? oldest : space.size())) return space.subspan(next_, bytes);
  return !has_wrapped && bytes <= oldest ? space.first(bytes) : MutableBytes();
}

size_t Sender::send(const Address& to, Paths& paths, Time now) {
  const Task task{to, prepared_, paths.room_for(prepared_.size(), to, now)};
  if (is_for_worker_) {
    *ring_.vacancy() = task;
    ring_.post();
    next_ = static_cast<size_t>(prepared_.data() - space_->data()) + prepared_.size();
    next_ += -next_ % kCacheLine;
  } else if (!transmit(task)) {
    ++unsent_;
  }
  return prepared_.size();
}

bool Sender::run_one() {
  if (order_ == Order::kept && is_taken_.exchange(true)) return false;
  Task* task = ring_.take();
  if (task != nullptr) {
    task->sent = transmit(*task);
    ring_.finish(*task);
  }
  if (order_ == Order::kept) is_taken_ = false;
  return task != nullptr;
}

bool Sender::collect() {
  ring_.collect([this](const Task& task) {
    if (!task.sent) ++unsent_;
    return true;
  });
  return !ring_.empty();
}

bool Sender::transmit(const Task& task) {
  const auto& [to, datagram, room, sent] = task;
  if (on_leaving != nullptr) on_leaving(datagram);
  sockaddr_in address = to_socket_address(to);
  if (datagram.size() > room)
    return send_pieces(socket_, address, cut(datagram, room, ++last_cut_));
  return sendto(socket_, datagram.data(), datagram.size(), 0, generic(address), sizeof address) >=
         0;
}

}  // namespace pagelend
