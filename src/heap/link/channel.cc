#include "heap/link/channel.h"

#include <fcntl.h>

namespace pagelend::pager {

Channel::Channel(EventLoop& loop, BlockingPool& blocking, ClientSocket socket, const ucred& peer,
                 DescriptorBudget::Ticket ticket)
    : blocking_(blocking), socket_(std::move(socket)), peer_(peer), ticket_(std::move(ticket)) {
  watch_.emplace(loop, socket_.get(), EPOLLIN, [this](uint32_t events) { on_ready(events); });
}

void Channel::send(const job::Message& message, std::string_view text, int fd) {
  if (!watch_ || (unsent_.empty() && send_parcel(socket_.get(), message, text, fd))) return;
  if (unsent_.size() == kMaxUnsent) {
    shutdown(socket_.get(), SHUT_RDWR);
    return;
  }
  unsent_.push_back({message, std::string(text),
                     fd < 0 ? std::make_shared<Fd>()
                            : blocking_.keep(peer_.uid, Fd(fcntl(fd, F_DUPFD_CLOEXEC, 0)))});
  watch_->set_events(EPOLLIN | EPOLLOUT);
}

bool Channel::withdraw(job::Kind kind, uint64_t process) {
  return std::erase_if(unsent_, [&](const Unsent& parcel) {
           return parcel.message.kind == kind && parcel.message.process == process;
         }) > 0;
}

void Channel::flush() {
  for (; !unsent_.empty(); unsent_.pop_front()) {
    const Unsent& parcel = unsent_.front();
    if (send_parcel(socket_.get(), parcel.message, parcel.text, parcel.fd->get())) continue;
    if (errno == EAGAIN) return;
    shutdown(socket_.get(), SHUT_RDWR);
  }
  watch_->set_events(EPOLLIN);
}

void Channel::on_ready(uint32_t events) {
  if ((events & EPOLLOUT) != 0) flush();
  const uid_t user = peer_.uid;
  BlockingPool& blocking = blocking_;
  std::optional<Parcel> parcel =
      receive_parcel(socket_, assured_descriptors_ > 0 || blocking.has_room(user));
  if (!parcel && errno == EAGAIN) return;
  if (parcel && parcel->fd && assured_descriptors_ > 0) --assured_descriptors_;
  if (parcel && (parcel->has_excess || parcel->message.version != job::kProtocolVersion)) {
    refuse(parcel->has_excess ? "the node can take no more of the user's descriptors"
                              : "the node runs another version of pagelend");
    blocking.close(user, std::move(parcel->fd));
    parcel.reset();
  }
  if (!parcel) watch_.reset();
  const Handler handler = handler_;
  handler(parcel ? &*parcel : nullptr);
  if (parcel) blocking.close(user, std::move(parcel->fd));
}

}  // namespace pagelend::pager
