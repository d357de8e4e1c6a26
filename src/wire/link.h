#pragma once

#include <functional>

#include "core/base/router.h"

namespace pagelend {

/// Carries raw datagrams, on the loop's thread: the real network, or a local cluster's.
class Link {
 public:
  /// The datagram lasts for the call, and the receiver may change it. On the network it was longer
  /// by the bytes that a worker has `unloaded`.
  using Arrived = std::function<void(const Address& from, MutableBytes datagram, size_t unloaded)>;
  static constexpr size_t kMaxDatagramBytes = 50 * size_t{1024};

  virtual ~Link() = default;

  /// Space for the next datagram. Fill it and call `send` before any other call. It is to hold
  /// `message`, of which only the flags are read.
  virtual MutableBytes prepare(size_t bytes, const Outgoing& message) = 0;
  virtual void send(const Address& to, const Outgoing& message) = 0;
};

}  // namespace pagelend
