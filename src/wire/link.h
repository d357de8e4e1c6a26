#pragma once

#include <functional>

#include "core/base/router.h"

namespace pagelend {

/// Carries raw datagrams, on the loop's thread: the real network, or a local cluster's.
class Link {
 public:
  /// The datagram lasts for the call, and the receiver may change it.
  using Arrived = std::function<void(const Address& from, MutableBytes datagram)>;
  static constexpr size_t kMaxDatagramBytes = 50 * size_t{1024};

  virtual ~Link() = default;

  /// Space for the next datagram. Fill it and call `send` before any other call.
  virtual MutableBytes prepare(size_t bytes) = 0;
  /// Only the message's flags are read.
  virtual void send(const Address& to, const Outgoing& message) = 0;
};

}  // namespace pagelend
