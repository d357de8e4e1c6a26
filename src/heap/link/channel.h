#pragma once

#include <sys/socket.h>

#include <deque>

#include "heap/linux/blocking_pool.h"
#include "heap/linux/datagrams.h"
#include "os/event_loop.h"
#include "os/process_handle.h"

namespace pagelend::pager {

/// The node's end of one connection to the job socket. It never waits for the other end.
class Channel {
 public:
  /// Gets each message, and at last null when the connection has ended. It may destroy the channel,
  /// or give it another handler. A descriptor that it leaves in the parcel is closed in the
  /// blocking pool.
  using Handler = std::function<void(Parcel*)>;

  Channel(EventLoop& loop, BlockingPool& blocking, ClientSocket socket, const ucred& peer,
          DescriptorBudget::Ticket ticket);

  int fd() const { return socket_.get(); }
  const ucred& peer() const { return peer_; }
  /// The peer. The first call takes a descriptor, and may throw std::system_error.
  ProcessHandle& process() {
    return process_ ? *process_ : process_.emplace(ProcessHandle::peer_of(fd()));
  }
  bool has_unsent() const { return !unsent_.empty(); }
  void set_handler(Handler handler) { handler_ = std::move(handler); }

  /// The caller keeps `fd`. A peer that leaves kMaxUnsent messages unread is cut off.
  void send(const job::Message& message, std::string_view text = {}, int fd = -1);
  /// Takes back a message about the process. False if it has been sent.
  bool withdraw(job::Kind kind, uint64_t process);
  void refuse(std::string_view reason) { send({.kind = job::Kind::refused}, reason); }

 private:
  /// A message for each process of a job, and one more for each that has ended.
  static constexpr size_t kMaxUnsent = 16384;

  struct Unsent {
    job::Message message;
    std::string text;
    std::shared_ptr<Fd> fd;
  };

  void on_ready(uint32_t events);
  void flush();

  BlockingPool& blocking_;
  ClientSocket socket_;
  ucred peer_;
  std::optional<ProcessHandle> process_;
  DescriptorBudget::Ticket ticket_;
  /// It may bring this many even if its user has no room. A process needs both to attach.
  int assured_descriptors_ = 2;
  Handler handler_;
  std::deque<Unsent> unsent_;
  std::optional<Watch> watch_;
};

}  // namespace pagelend::pager
