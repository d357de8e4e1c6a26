#pragma once

#include <deque>

#include "core/lender/messages.h"
#include "core/owner/links.h"
#include "core/owner/window.h"

namespace pagelend {

/// Asks lenders for pages: in batches, again after a loss, and within a window unless somebody
/// waits.
class FetchClient {
 public:
  /// Hears of a request, never from within `ask`. All but `overdue` end it.
  class Asker {
   public:
    virtual ~Asker() = default;
    /// The lender has `hosted` pages of the set in all.
    virtual void found(PageIndex index, Bytes encrypted, size_t hosted) = 0;
    virtual void missing(PageIndex index) = 0;
    virtual void unanswered(PageIndex index) = 0;
    /// The lender has fallen silent, but may still answer.
    virtual void overdue(PageIndex index) = 0;
  };

  FetchClient(Context& context, Links& links, size_t encrypted_page_bytes, OwnerCounters& counters);

  /// Never returns zero.
  Ticket ask(Asker& asker, const Peer& lender, const SetId& set, PageIndex index, bool urgent);
  /// These two ignore a request that has ended.
  void hurry(Ticket ticket);
  void cancel(Ticket ticket) { (void)finish(ticket); }

 private:
  struct Request {
    Asker* asker;
    Peer lender;
    SetId set;
    PageIndex index;
    Time sent;
    /// How often it has been put in `ready_`.
    uint8_t tries;
  };

  void make_ready(Ticket ticket, Request& request);
  bool has_room_for(Ticket ticket) const;
  void send_ready();
  void ask_again();
  void receive(const Peer& from, const FetchedPages& reply, Bytes payload);
  void health_fell(const Peer& lender, Health health);
  std::optional<Request> finish(Ticket ticket);

  Context& context_;
  Links& links_;
  size_t encrypted_bytes_;
  OwnerCounters& counters_;
  tsl::robin_map<Ticket, Request, Hash> requests_;
  Ticket last_ticket_ = 0;
  Window window_;
  std::deque<Ticket> held_back_;
  std::vector<Ticket> ready_;
  FetchPages message_;
  Timer send_;
  Timer ask_again_;
};

}  // namespace pagelend
