#pragma once

#include <deque>
#include <optional>

#include "core/memory/memory.h"
#include "os/client_socket.h"
#include "os/event_loop.h"
#include "volume/nbd/protocol.h"

namespace pagelend::nbd {

/// A client's socket, buffered both ways. It reads once for each time that the loop finds it
/// readable, so one client cannot keep the loop to itself.
class Stream {
 public:
  static constexpr size_t kInputBytes = size_t{40} << 10U;

  /// Calls `ready` when there is something new to take, or room to send.
  Stream(EventLoop& loop, ClientSocket socket, std::function<void()> ready);

  /// The next `bytes` of input, at most kInputBytes, or nothing until they have all come.
  std::optional<Bytes> peek(size_t bytes);
  void consume(size_t bytes) { first_ += bytes; }
  /// The input ended before what was last peeked for.
  bool exhausted() const { return exhausted_; }
  /// The client has closed its end, though some of its input may be unread.
  bool abandoned() const;
  /// The loop has seen the client close its socket.
  bool hung_up() const { return !watch_; }
  int fd() const { return socket_.get(); }
  /// How often it has read from the socket.
  uint64_t receipts() const { return receipts_; }

  void send(Message message);
  /// An empty frame is a page of zeros.
  void send(Frame page, size_t from, size_t to);
  /// Writes what the socket takes. Output for a client that has gone is dropped.
  void transmit();
  size_t queued_pieces() const { return output_.size(); }
  size_t queued_pages() const { return queued_pages_; }

 private:
  struct Piece {
    Message message;
    Frame page;
    Bytes left;
  };

  void receive();
  void drop_output(size_t bytes);

  ClientSocket socket_;
  std::unique_ptr<std::array<std::byte, kInputBytes>> input_;
  size_t first_ = 0;
  size_t end_ = 0;
  uint64_t receipts_ = 0;
  bool readable_ = false;
  bool ended_ = false;
  bool exhausted_ = false;
  std::deque<Piece> output_;
  size_t queued_pages_ = 0;
  /// Empty once the client has hung up, which the loop would report for ever.
  std::optional<Watch> watch_;
};

}  // namespace pagelend::nbd
