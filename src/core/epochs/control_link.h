#pragma once

#include "core/base/context.h"

namespace pagelend {

/// Sends and receives the epochs' messages, and counts them. No node is meant to handle more than
/// kAllowance in any epoch's time, so work that others could do as well depends on what is `spare`.
class ControlLink {
 public:
  static constexpr size_t kAllowance = 64;

  ControlLink(Context& context, Duration epoch) : context_(context), epoch_(epoch) {}

  /// `handler(const Peer& from, Message& message)`.
  template <class Message, class Handler>
  void on(Handler handler) {
    context_.router.on<Message>([this, handler](const Peer& from, Message& message, Bytes) {
      count();
      handler(from, message);
    });
  }

  template <class Message>
  void send(const Peer& to, const Message& message) {
    count();
    context_.router.send(to, message);
  }

  /// What the last epoch's time has left of the allowance, with `reserve` set aside.
  size_t spare(size_t reserve = 0) const {
    const auto recent =
        std::count_if(latest_.begin(), latest_.begin() + std::min<uint64_t>(messages_, kAllowance),
                      [this](Time at) { return context_.now() - at < epoch_; });
    return kAllowance - std::min(kAllowance, static_cast<size_t>(recent) + reserve);
  }
  /// Whether what is left is needed for the round.
  bool is_busy() const { return spare(kAllowance * 3 / 8) == 0; }
  /// All that were sent and received.
  uint64_t messages() const { return messages_; }

 private:
  void count() { latest_.at(messages_++ % kAllowance) = context_.now(); }

  Context& context_;
  Duration epoch_;
  std::array<Time, kAllowance> latest_{};
  uint64_t messages_ = 0;
};

}  // namespace pagelend
