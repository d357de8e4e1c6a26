#pragma once

#include <deque>
#include <unordered_map>

#include "core/lender/messages.h"
#include "core/owner/landing.h"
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
    virtual PageCipher& cipher() = 0;
    /// What its pages are bound to. A mirror knows the set by another name.
    virtual const SetId& set() const = 0;
    /// The page has passed its check. The lender has `hosted` pages of the set in all.
    virtual void found(PageIndex index, Bytes page, size_t hosted) = 0;
    virtual void rejected(PageIndex index) = 0;
    virtual void missing(PageIndex index) = 0;
    virtual void unanswered(PageIndex index) = 0;
    /// The lender has fallen silent, but may still answer.
    virtual void overdue(PageIndex index) = 0;
  };

  FetchClient(Context& context, Links& links, size_t page_bytes, OwnerCounters& counters);

  /// Without one, it decrypts every page itself.
  void land_at(Landing& landing) { landing_ = &landing; }

  /// Never returns zero.
  Ticket ask(Asker& asker, const Peer& lender, const SetId& set, PageIndex index, uint64_t version,
             bool urgent);
  /// These two ignore a request that has ended.
  void hurry(Ticket ticket);
  void cancel(Ticket ticket) { (void)finish(ticket); }
  /// An asker that has cancelled its requests calls it before its cipher goes.
  void settle();

 private:
  struct Request {
    Asker* asker;
    Peer lender;
    SetId set;
    PageIndex index;
    uint64_t version;
    Time sent;
    /// How often it has been put in `ready_`.
    uint8_t tries;

    PageName name() const { return {asker->set(), index, version}; }
  };

  void make_ready(Ticket ticket, Request& request);
  void release(Ticket ticket);
  void release_hurried();
  void release_held();
  void send_ready();
  void ask_again();
  void receive(const Peer& from, const FetchedPages& reply, Bytes payload);
  std::optional<Request> answered(const Peer& from, Ticket ticket);
  void health_fell(const Peer& lender, Health health);
  std::optional<Request> finish(Ticket ticket);
  /// The same, but its page stays at the landing.
  std::optional<Request> remove(Ticket ticket);

  Context& context_;
  Links& links_;
  Landing* landing_ = nullptr;
  std::vector<std::byte> plain_;
  OwnerCounters& counters_;
  tsl::robin_map<Ticket, Request, Hash> requests_;
  Ticket last_ticket_ = 0;
  /// 25 Gb/s for a millisecond, and less than a switch holds for one port.
  Window window_{links_.inward, 384};
  /// What waits for the window, and some requests that have been sent or have ended since.
  std::unordered_map<Peer, std::deque<Ticket>, Hash> held_for_;
  size_t held_ = 0;
  /// Those lenders, in the order of their turns.
  std::deque<Peer> turns_;
  /// Urgent requests that wait for a congested network.
  std::deque<Ticket> hurried_;
  std::vector<Ticket> ready_;
  /// Until then, an answer that nobody awaits is taken for that of a repeated request.
  Time repeated_until_{};
  /// When the newest request that has been answered was sent, and when any was last answered.
  Time newest_answered_{};
  Time last_answer_{};
  FetchPages message_;
  Timer send_;
  Timer ask_again_;
};

}  // namespace pagelend
