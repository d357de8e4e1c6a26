#pragma once

#include "wire/counters.h"
#include "wire/paths.h"

namespace pagelend {

/// Sends one thread's datagrams on a socket, in pieces if the path needs that.
class Sender {
 public:
  Sender(int socket, WireCounters& counters) : socket_(socket), counters_(counters) {}

  /// Space for the next datagram. Fill it, and call `send`.
  MutableBytes prepare(size_t bytes);
  void send(const Address& to, Time now);

  Paths& paths() { return paths_; }

 private:
  int socket_;
  WireCounters& counters_;
  Paths paths_;
  std::vector<std::byte> space_;
  MutableBytes prepared_;
  /// Neither a restarted node nor another thread begins with the same numbers.
  uint32_t last_cut_ = std::random_device()();
};

}  // namespace pagelend
