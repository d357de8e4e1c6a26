#pragma once

#include "core/owner/push_client.h"

namespace pagelend {

/// A pusher's questions for room, for when it has no budget: one at a time, and a few in a row.
class RoomQuestions {
 public:
  RoomQuestions(Placement& placement, PushClient& pushes, PushClient::Pusher& pusher)
      : placement_(placement), pushes_(pushes), pusher_(pusher) {}

  /// Whether an answer is on its way. The pusher is woken when it comes, or does not.
  bool ask(size_t pages, Age age);
  /// Pass the pusher's answers on. False if this one is to a push.
  bool answered(Ticket ticket, uint8_t pages);
  /// What waited has been sent or given up, so the next pages may ask anew.
  void start_over() { asked_ = 0; }

 private:
  Placement& placement_;
  PushClient& pushes_;
  PushClient::Pusher& pusher_;
  std::optional<std::pair<Ticket, Peer>> open_;
  uint8_t asked_ = 0;
};

}  // namespace pagelend
