#pragma once

#include <functional>
#include <vector>

#include "core/base/codec.h"
#include "core/base/types.h"

namespace pagelend {

/// The most encrypted pages that travel in one message.
inline constexpr size_t kMaxPagesInMessage = 4;

/// The longest encoded message, not counting its pages.
inline constexpr size_t kMaxHeaderBytes = 16384;

/// A message is `header`, which the transport encrypts and authenticates, and `payload`: pages that
/// their owner has encrypted, which the transport carries as they are.
struct Outgoing {
  Bytes header;
  std::span<const Bytes> payload;
  /// Whether this completes a round trip. The network of a local cluster delays such messages.
  bool is_reply = false;
  /// It asks a lender for pages or lines, so it may go to another thread there.
  bool is_fetch = false;
};

/// Best-effort datagrams: they may be lost, late or reordered, and nothing reports that.
class Transport {
 public:
  virtual ~Transport() = default;

  /// Copies what it needs before it returns, and never calls back. A message for a boot that has
  /// ended is not delivered. A node may send to itself.
  virtual void send(const Peer& to, const Outgoing& message) = 0;
};

template <class Message>
concept IsFetch = Message::kIsFetch;

/// Turns typed messages into bytes and back. A message type has `fields`, a `bool kIsReply` and a
/// `uint8_t kType`: 1-31 for pages, 32-63 for epochs and 64-95 for the directory. It may have a
/// `kIsFetch`, for Outgoing::is_fetch.
class Router {
 public:
  explicit Router(Transport& transport) : transport_(transport) {}

  /// `handler(const Peer& from, Message& message, Bytes payload)`. The payload lasts for the call.
  template <class Message, class Handler>
  void on(Handler handler) {
    handlers_.at(Message::kType) = [handler](const Peer& from, Bytes header, Bytes payload) {
      Message message;
      if (!decode_any_release(header, message)) return false;
      handler(from, message, payload);
      return true;
    };
  }

  template <class Message>
  void send(const Peer& to, const Message& message, std::span<const Bytes> payload = {}) {
    header_.clear();
    encode(Message::kType, header_);
    encode(message, header_);
    PL_CHECK(header_.size() <= kMaxHeaderBytes);
    transport_.send(to, {.header = header_,
                         .payload = payload,
                         .is_reply = Message::kIsReply,
                         .is_fetch = IsFetch<Message>});
  }

  /// Hands in an authenticated message. False if it is malformed or of an unknown type.
  bool deliver(const Peer& from, Bytes header, Bytes payload) {
    uint8_t type = 0;
    return decode(header, type) && type < handlers_.size() && handlers_.at(type) &&
           handlers_.at(type)(from, header, payload);
  }

 private:
  /// Releases only add fields at a message's end. Those that the sender does not know keep their
  /// defaults, and those that this release does not know are left unread.
  template <class Message>
  static bool decode_any_release(Bytes in, Message& message) {
    return std::apply([&](auto&... field) { return ((in.empty() || decode(in, field)) && ...); },
                      Message::fields(message));
  }

  Transport& transport_;
  std::array<std::function<bool(const Peer&, Bytes, Bytes)>, 96> handlers_;
  std::vector<std::byte> header_;
};

}  // namespace pagelend
