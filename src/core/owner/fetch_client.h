#pragma once

#include <deque>

#include "core/base/pool.h"
#include "core/lender/messages.h"
#include "core/owner/links.h"
#include "core/owner/shard_link.h"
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

  Handle ask(Asker& asker, const Peer& lender, const SetId& set, PageIndex index, uint64_t version,
             bool urgent);
  /// These two ignore a request that has ended.
  void hurry(Handle handle);
  void cancel(Handle handle);

  ShardRoom& shard_room() { return shard_room_; }
  /// Learns from shards' requests as it does from its own.
  void heard_from_shards(std::span<const ShardFetch> fetches);

 private:
  struct Request {
    Handle handle;
    /// Null once it has ended. It stays in the pool for as long as it is in a queue.
    Asker* asker = nullptr;
    Request* next_in_queue = nullptr;
    Peer lender;
    SetId set;
    uint64_t version = 0;
    Time sent = kNever;
    PageIndex index = 0;
    /// It gets one when it is first put in `ready_`.
    Ticket ticket = 0;
    /// How often it has been.
    uint8_t tries = 0;
    bool is_queued = false;

    PageName name() const { return {asker->set(), index, version}; }
  };
  /// What waits for one lender's turn, and some requests that have been sent or have ended since.
  struct Queue {
    Request* first = nullptr;
    Request* last = nullptr;
    size_t size = 0;
  };

  /// These two give null if it has ended.
  Request* find(Handle handle) const;
  Request* in_flight(Ticket ticket);
  Request*& place_of(Ticket ticket) { return flying_[ticket & (flying_.size() - 1)]; }
  void give_ticket(Request& request);
  void make_ready(Request& request);
  void release(Handle handle);
  void release_hurried();
  /// Gives the time at which it could go on, unless it waits for the window.
  Time release_held();
  void send_ready();
  void ask_again();
  void receive(const Peer& from, const FetchedPages& reply, Bytes payload);
  void health_fell(const Peer& lender, Health health);
  void give_up(Handle handle);
  /// These two end the request.
  Asker& answered(Request& request);
  Asker& end(Request& request);

  Context& context_;
  Links& links_;
  std::vector<std::byte> plain_;
  OwnerCounters& counters_;
  Pool<Request> requests_{64};
  /// Those that have tickets, by the low bits. Its size is a power of two, and half of it is null.
  std::vector<Request*> flying_ = std::vector<Request*>(16);
  size_t tickets_ = 0;
  Ticket last_ticket_ = 0;
  /// 25 Gb/s for a millisecond, and less than a switch holds for one port.
  Window window_{links_.inward, 384};
  ShardRoom shard_room_{.ahead = window_.room()};
  tsl::robin_map<Peer, Queue, Hash> held_for_;
  size_t held_ = 0;
  /// Those lenders, in the order of their turns.
  std::deque<Peer> turns_;
  Time next_short_message_{};
  /// Urgent requests that wait for a congested network.
  std::deque<Handle> hurried_;
  std::vector<Handle> ready_;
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
