#include "swap/page_link.h"

#include <sys/socket.h>

namespace pagelend::swap {
namespace {

/// One system call moves about a run of pages.
constexpr size_t kInboxBytes = kRunPages * (sizeof(PageMessage) + kPageBytes);
constexpr size_t kMaxVectors = size_t{2} * kRunPages;

size_t length_of(const PageMessage& message) {
  return sizeof message + (message.has_page != 0 ? kPageBytes : 0);
}

}  // namespace

PageLink::PageLink(EventLoop& loop, Fd socket, Received received, std::function<void()> closed)
    : socket_(std::move(socket)),
      received_(std::move(received)),
      closed_(std::move(closed)),
      inbox_(kInboxBytes),
      flush_(loop.timers(), [this] { flush(); }),
      watch_(loop, socket_.get(), EPOLLIN, [this](uint32_t events) {
        if ((events & EPOLLOUT) != 0) flush_.soon();
        if (events != EPOLLOUT) receive();
      }) {}

void PageLink::send(PageMessage message, Frame page) {
  message.has_page = page ? 1 : 0;
  unsent_.push_back({message, std::move(page)});
  flush_.soon();
}

void PageLink::drop_unsent_pages() {
  for (size_t i = sent_bytes_ == 0 ? 0 : 1; i < unsent_.size(); ++i) {
    unsent_[i].message.has_page = 0;
    unsent_[i].page = {};
  }
}

void PageLink::receive() {
  const ssize_t got =
      recv(socket_.get(), &inbox_[inbox_bytes_], inbox_.size() - inbox_bytes_, MSG_DONTWAIT);
  if (got < 0 && (errno == EAGAIN || errno == EINTR)) return;
  if (got <= 0) return close();
  Bytes left = std::span(inbox_).first(inbox_bytes_ + static_cast<size_t>(got));
  for (PageMessage message; left.size() >= sizeof message;
       left = left.subspan(length_of(message))) {
    std::memcpy(&message, left.data(), sizeof message);
    if (left.size() < length_of(message)) break;
    received_(message, left.first(length_of(message)).subspan(sizeof message));
  }
  std::memmove(inbox_.data(), left.data(), left.size());
  inbox_bytes_ = left.size();
}

// A failure is left to `receive`, which sees the other end's close.
void PageLink::flush() {
  while (!unsent_.empty()) {
    std::array<iovec, kMaxVectors> vectors{};
    msghdr header{.msg_iov = vectors.data()};
    size_t skip = sent_bytes_;
    const auto add = [&](MutableBytes bytes) {
      const size_t skipped = std::min(skip, bytes.size());
      skip -= skipped;
      vectors.at(header.msg_iovlen++) = {bytes.data() + skipped, bytes.size() - skipped};
    };
    for (Unsent& each : unsent_) {
      if (header.msg_iovlen + 2 > vectors.size()) break;
      add(std::as_writable_bytes(std::span(&each.message, 1)));
      if (each.page) add(each.page.bytes());
    }
    const ssize_t sent = sendmsg(socket_.get(), &header, MSG_DONTWAIT | MSG_NOSIGNAL);
    if (sent < 0) break;
    sent_bytes_ += static_cast<size_t>(sent);
    while (!unsent_.empty() && sent_bytes_ >= length_of(unsent_.front().message)) {
      sent_bytes_ -= length_of(unsent_.front().message);
      unsent_.pop_front();
    }
  }
  watch_.set_events(unsent_.empty() ? EPOLLIN : EPOLLIN | EPOLLOUT);
}

void PageLink::close() { std::exchange(closed_, nullptr)(); }

}  // namespace pagelend::swap
