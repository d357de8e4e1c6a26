#pragma once

#include <deque>
#include <map>

#include "core/base/cipher.h"
#include "core/lender/messages.h"
#include "core/lender/page_lists.h"
#include "core/owner/links.h"
#include "core/owner/window.h"

namespace pagelend {

/// Sends pushes to lenders within a window, and pairs them with their answers. Pushers wait in turn
/// for the window, and make up each push only when it can leave.
class PushClient {
 public:
  class Pusher {
   public:
    virtual ~Pusher() = default;
    /// Calls `send` once, and says whether there is more to push.
    virtual bool push_some() = 0;
    /// `accepted` is as in PushedPages, and zero if no answer came.
    virtual void answered(Ticket ticket, uint8_t accepted) = 0;
  };

  PushClient(Context& context, Links& links);

  /// Gives the pusher turns, from the end of this batch of events until it has nothing more.
  void wake(Pusher& pusher);
  /// The pusher hears nothing more.
  void leave(Pusher& pusher);
  Ticket send(Pusher& pusher, const Peer& lender, PushPages& push, Bytes encrypted);
  /// Asks for room. It is answered like a push, but `accepted` counts the pages granted.
  Ticket ask(Pusher& pusher, const Peer& lender, size_t pages);
  size_t pages_in_flight() const { return pages_in_flight_; }

  /// Tells the lender, soon, that its copy is of no more use. It never overtakes a later push.
  void release(const Peer& lender, const SetId& set, PageIndex index) {
    releases_.add(lender, set, index);
  }
  void flush_releases(const Peer& lender, const SetId& set) { releases_.flush(lender, set); }

 private:
  struct Push {
    Pusher* pusher;
    Peer lender;
    size_t pages;
    Time sent;
  };
  using Pushes = std::map<Ticket, Push>;

  Ticket begin(Pusher& pusher, const Peer& lender, size_t pages);
  void give_turns();
  void receive(const Peer& from, const PushedPages& reply);
  void receive(const Peer& from, const RoomGranted& reply);
  void give_up(const std::function<bool(const Push&)>& hopeless);
  void finish(Pushes::iterator push, uint8_t accepted);

  Context& context_;
  Links& links_;
  Window window_{links_.outward};
  Pushes pushes_;
  size_t pages_in_flight_ = 0;
  Ticket last_ticket_ = 0;
  std::deque<Pusher*> waiting_;
  PageLists<ReleasePages> releases_;
  /// A push whose answer may still come.
  struct GivenUp {
    Ticket ticket = 0;
    Time sent;
  };
  std::array<GivenUp, 64> given_up_{};
  Timer turns_;
  Timer expire_;
};

}  // namespace pagelend
