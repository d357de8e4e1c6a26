#pragma once

#include <map>

#include "core/owner/borrowing.h"
#include "core/owner/room_questions.h"

namespace pagelend {

/// One set's clean pages on their way to lenders. It encrypts and sends them, and keeps each in
/// memory until a lender has taken it or it is given up. A subclass says where they go, and may
/// queue and withdraw pages when it is told of a result.
class PushQueue : PushClient::Pusher {
 public:
  ~PushQueue() override { borrowing_.pushes.leave(*this); }

  /// The page, if it is on its way.
  Frame held(PageIndex index) const;
  bool holds(PageIndex index) const { return waiting_.contains(index) || sent_.contains(index); }
  size_t waiting() const { return waiting_.size(); }
  size_t in_flight() const { return sent_.size(); }

 protected:
  PushQueue(Borrowing& borrowing, const SetId& set, bool shared, PageCipher& cipher)
      : borrowing_(borrowing), set_(set), shared_(shared), cipher_(cipher) {}

  /// Does nothing if the page is on its way already.
  void queue(PageIndex index, Frame frame, Age age);
  /// Nothing more is heard of the page. Gives the lender that may have got it.
  std::optional<Peer> withdraw(PageIndex index);
  /// The waiting pages from this one to the end of its run.
  size_t waiting_in_run(PageIndex index) const;
  /// Whether there are any.
  bool waits_in_run(PageIndex index) const;
  Borrowing& borrowing() const { return borrowing_; }
  const SetId& set() const { return set_; }

 private:
  /// Where to look for the next page to send, if not after the last.
  virtual std::optional<PageIndex> most_overdue() const { return {}; }
  /// Finds a lender for a message's first page, and spends budget on it.
  virtual std::optional<Peer> choose_lender(PageIndex index, Age age) = 0;
  /// Whether a further page of the same run may go in that message.
  virtual bool may_follow(const Peer& lender, Age age) = 0;
  virtual uint64_t next_version(PageIndex index, const Peer& lender) = 0;
  virtual void placed(PageIndex index, const Peer& lender, uint64_t version) = 0;
  /// The page has been refused or lost this many times, and waits again unless it is withdrawn.
  virtual void failed(PageIndex index, const Peer& lender, uint8_t times) = 0;
  /// No lender has room for the page, which has been dropped.
  virtual void unplaced(PageIndex index) = 0;

  struct Page {
    Frame frame;
    Age age = 0;
    uint8_t failures = 0;
    Ticket ticket = 0;
    uint64_t version = 0;
  };
  struct Flight {
    Peer lender;
    std::vector<PushPages::Page> pages;
    Time sent;
  };
  using Pages = std::map<PageIndex, Page>;

  bool push_some() override;
  void answered(Ticket ticket, uint8_t accepted) override;
  void give_up_if_stalled(bool has_failed_again);
  void give_up_some();
  void send(const Peer& lender, Pages::iterator next);

  Borrowing& borrowing_;
  SetId set_;
  bool shared_;
  PageCipher& cipher_;
  Pages waiting_;
  Pages sent_;
  std::map<Ticket, Flight> flights_;
  RoomQuestions questions_{borrowing_.placement, borrowing_.pushes, *this};
  /// Waiting pages leave in order of index, from here, wrapping around.
  PageIndex cursor_ = 0;
  /// When the first of the pushes was sent that have failed since a page was last taken.
  Time stalled_since_ = kNever;
  /// And when that became known.
  Time first_failure_ = kNever;
  size_t to_give_up_ = 0;
  Timer give_up_{borrowing_.context.timers, [this] { give_up_some(); }};
};

}  // namespace pagelend
