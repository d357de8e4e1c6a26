#pragma once

#include <atomic>

#include "core/lender/messages.h"

namespace pagelend {

/// The answers with lines that a node expects. Whichever thread receives one may open it.
class LineLanding {
 public:
  class Opener {
   public:
    virtual ~Opener() = default;
    /// True if all of the lines have passed their checks. One thread at a time calls it.
    virtual bool open(Bytes payload) = 0;
  };

  /// Its answer may land from now on, or never.
  void expect(Ticket ticket, Opener& opener) {
    Slot& slot = slot_of(ticket);
    if (slot.opener != nullptr) return;
    slot.opener = &opener;
    slot.state.store({ticket, Stage::expected}, std::memory_order_release);
    ++expected_;
  }

  /// False, and it does nothing, while a thread is in the opener.
  bool forget(Ticket ticket) {
    Slot& slot = slot_of(ticket);
    State state = slot.state;
    if (state.stage == Stage::free || state.ticket != ticket) return true;
    if (state.stage == Stage::landing || !slot.state.compare_exchange_strong(state, {}))
      return false;
    slot.opener = nullptr;
    --expected_;
    return true;
  }

  bool expects_any() const { return expected_ > 0; }

  /// True if the payload is no longer needed. This alone is for any thread.
  bool land(Ticket ticket, Bytes payload) {
    Slot& slot = slot_of(ticket);
    if (State state{ticket, Stage::expected};
        !slot.state.compare_exchange_strong(state, {ticket, Stage::landing})) {
      return state == State{ticket, Stage::landed};
    }
    const bool passed = slot.opener->open(payload);
    slot.state.store({ticket, passed ? Stage::landed : Stage::expected}, std::memory_order_release);
    return passed;
  }

 private:
  enum class Stage : uint32_t { free, expected, landing, landed };  // NOLINT(*-enum-size): no gap
  struct State {
    Ticket ticket;
    Stage stage;
    bool operator==(const State&) const = default;
  };
  struct alignas(64) Slot {
    std::atomic<State> state{};
    Opener* opener = nullptr;
  };

  Slot& slot_of(Ticket ticket) { return slots_.at(ticket % slots_.size()); }

  std::array<Slot, 256> slots_;
  size_t expected_ = 0;
};

}  // namespace pagelend
