#pragma once

#include <deque>

#include "core/owner/shard_link.h"
#include "heap/shards/desk.h"
#include "heap/shards/early_wake.h"

namespace pagelend::pager {

/// Takes faults of one process from start to end: it reads a fault or an order, asks a lender,
/// decrypts, installs and wakes. It tries once, and hands all else back to the loop. A page of an
/// image is written there and mapped, or only mapped if another process has brought it.
///
/// It is a state machine that does no I/O but through its lanes and its link, and takes no lock. A
/// thread of the daemon drives it, or the simulator, one step at a time.
class Shard {
 public:
  /// A bit for each of the process's lanes.
  using Lanes = uint32_t;
  struct Stepped {
    /// The loop has news that cannot wait, or is to hear that the shard now rests.
    bool must_ring = false;
    /// It has pages under way, or has just had.
    bool is_busy = false;
    /// The next step is due when one of these has something, or the loop asks for one.
    Lanes lanes = 0;
    ShardLink::Wait link;
  };

  /// It rests at first.
  Shard(std::shared_ptr<ShardCommons> commons, std::unique_ptr<ShardLink> link,
        std::function<Time()> clock);
  Shard(const Shard&) = delete;
  Shard& operator=(const Shard&) = delete;
  /// For the loop, after the last step.
  ~Shard();

  ShardDesk& desk() { return desk_; }
  const ShardCommons& commons() const { return *commons_; }
  /// Does a bounded batch of work, unless it must rest. `readable` lanes may have messages. Only
  /// a shard that `is_polled` is sure to get its next steps on time.
  Stepped step(Lanes readable, bool is_polled = false);

  /// These two are for the loop, while it rests. Its lanes change only while it has no work.
  void assign(Lanes lanes) { lanes_ = lanes; }
  /// Drops its faults and orders without a word. The loop must wake all threads, and reset the
  /// credit.
  void drop_work();

 private:
  struct Claim {
    /// Empty while the ticket is free.
    Offers::Entry entry;
    /// As it was before.
    Offers::Offer offer;
    Time since;
    /// As in ShardCommons::base_of.
    PageIndex base = 0;
    /// Null unless the page goes into an image.
    ImagePages* image = nullptr;
    /// It has told others there that it fetches the page.
    bool has_marked = false;
    std::optional<Locator::Alias> alias;
    bool is_on_credit = false;
    bool is_written = false;
    uint16_t waiters = 0;
    /// The first of those.
    Fault fault;
    /// That one is to be woken early, or has been and has not faulted again.
    bool is_to_wake = false;
    bool is_woken = false;
  };
  struct Hungry {
    Fault fault;
    size_t lane = 0;
    uint64_t place = 0;
  };
  enum class Start : uint8_t { asked, refused, needs_credit, changed };

  size_t claims() const { return claims_.size() - free_.size(); }
  bool has_lane(Offers::Offer offer) const { return (lanes_ >> offer.lane & 1U) != 0; }
  bool has_room_for(size_t faults) const;
  void tell(const ShardNews& news, bool is_urgent);
  void feed_hungry();
  bool take_credit();
  void read(size_t lane);
  void serve(const Fault& fault, size_t lane);
  bool try_to_serve(const Fault& fault, size_t lane);
  bool is_too_soon(const Fault& fault, Offers::Offer offer);
  Time wake_early();
  void take_orders();
  void follow(uintptr_t order);
  Start start(Offers::Entry entry, Offers::Offer seen, const Fault* fault);
  bool begin_fetch(Claim& claim);
  bool ask(Ticket ticket);
  void watch_images();
  void finish(Ticket ticket, Bytes page, const std::optional<ShardFetch>& fetch);
  PageEnded::End install(const Claim& claim, uint8_t ticket, Bytes page, PageWatch* watch);
  PageEnded::End map(const Claim& claim, Bytes page);
  bool would_watch(const Claim& claim);
  void release(Ticket ticket, bool is_installed);

  std::shared_ptr<ShardCommons> commons_;
  std::unique_ptr<ShardLink> link_;
  std::function<Time()> clock_;
  const ShardLink::Answered answered_ = std::bind_front(&Shard::finish, this);
  ShardDesk desk_;
  alignas(kCacheLine) std::array<std::byte, kPageBytes> rebuilt_{};
  Patch::Room patch_{};
  Lanes lanes_ = 0;
  /// Those that were busy, and are to be tried again.
  Lanes unread_ = 0;
  std::array<Claim, ShardLink::kTickets> claims_;
  std::vector<uint8_t> free_;
  /// Faults that wait for credit, in the order of their places in its queue.
  std::deque<Hungry> hungry_;
  /// Of the one that is being served again, or has just been refused.
  std::optional<uint64_t> place_;
  /// The tickets of pages that their image has, or that another thread is fetching or punching.
  std::vector<uint8_t> watched_;
  /// The tickets of pages that are patches alone. They end in the step that began them.
  std::vector<uint8_t> alone_;
  EarlyWake early_;
  /// Tickets, some of which may have ended.
  std::vector<uint8_t> to_wake_;
  /// The last faults that have been woken early.
  std::array<Fault, 8> woken_{};
  size_t next_woken_ = 0;
  uint8_t last_ticket_ = 0;
  uint32_t reads_ = 0;
  uint32_t unwatched_ = 0;
  /// These are of the present step.
  Time now_;
  bool is_polled_ = false;
  bool has_worked_ = false;
  bool must_ring_ = false;
  bool must_flush_ = false;
};

}  // namespace pagelend::pager
