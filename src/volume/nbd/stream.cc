#include "volume/nbd/stream.h"

#include <poll.h>
#include <sys/socket.h>

namespace pagelend::nbd {
namespace {

constexpr size_t kMaxPiecesAtOnce = 128;
constexpr std::array<std::byte, kPageBytes> kZeros{};

}  // namespace

Stream::Stream(EventLoop& loop, ClientSocket socket, std::function<void()> ready)
    : socket_(std::move(socket)),
      input_(std::make_unique_for_overwrite<std::array<std::byte, kInputBytes>>()) {
  watch_.emplace(loop, socket_.get(), EPOLLIN, [this, ready = std::move(ready)](uint32_t events) {
    readable_ = readable_ || (events & EPOLLIN) != 0;
    if ((events & (EPOLLHUP | EPOLLERR)) != 0) watch_.reset();
    ready();
  });
}

std::optional<Bytes> Stream::peek(size_t bytes) {
  if (end_ - first_ < bytes && (readable_ || !watch_)) receive();

  if (end_ - first_ >= bytes) return Bytes(*input_).subspan(first_, bytes);
  exhausted_ = ended_ || !watch_;
  return std::nullopt;
}

void Stream::receive() {
  readable_ = false;
  ++receipts_;
  std::memmove(input_->data(), input_->data() + first_, end_ - first_);
  end_ -= std::exchange(first_, 0);
  const ssize_t got = socket_.receive(MutableBytes(*input_).subspan(end_));
  if (got > 0) end_ += static_cast<size_t>(got);
  ended_ = got == 0 || (got < 0 && errno != EAGAIN);
}

bool Stream::abandoned() const {
  pollfd state{.fd = socket_.get(), .events = POLLRDHUP};
  return poll(&state, 1, 0) > 0;
}

void Stream::send(Message message) {
  Piece& piece = output_.emplace_back(Piece{.message = std::move(message)});
  piece.left = piece.message;
}

void Stream::send(Frame page, size_t from, size_t to) {
  const Bytes bytes = page ? page.bytes() : Bytes(kZeros);
  if (page) ++queued_pages_;
  output_.push_back({.page = std::move(page), .left = bytes.subspan(from, to - from)});
}

void Stream::transmit() {
  while (!output_.empty()) {
    std::array<iovec, kMaxPiecesAtOnce> vectors;  // NOLINT(*-member-init): filled as far as used.
    msghdr header{.msg_iov = vectors.data(),
                  .msg_iovlen = std::min(output_.size(), kMaxPiecesAtOnce)};
    for (size_t i = 0; i < header.msg_iovlen; ++i) {
      // NOLINTNEXTLINE(*-const-cast): sendmsg only reads.
      vectors.at(i) = {const_cast<std::byte*>(output_[i].left.data()), output_[i].left.size()};
    }
    const ssize_t sent = sendmsg(socket_.get(), &header, MSG_NOSIGNAL);
    if (sent < 0 && errno == EAGAIN && watch_) break;
    // With bytes missing, the client must never see the rest.
    if (sent < 0) shutdown(socket_.get(), SHUT_RDWR);
    drop_output(sent < 0 ? SIZE_MAX : static_cast<size_t>(sent));
  }
  const uint32_t reading = !ended_ && !readable_ ? uint32_t{EPOLLIN} : 0;
  if (watch_) watch_->set_events(reading | (output_.empty() ? 0 : uint32_t{EPOLLOUT}));
}

void Stream::drop_output(size_t bytes) {
  for (; !output_.empty() && bytes >= output_.front().left.size(); output_.pop_front()) {
    bytes -= output_.front().left.size();
    if (output_.front().page) --queued_pages_;
  }
  if (!output_.empty()) output_.front().left = output_.front().left.subspan(bytes);
}

}  // namespace pagelend::nbd
