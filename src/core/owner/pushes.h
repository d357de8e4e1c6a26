#pragma once

#include <map>

#include "core/owner/room_questions.h"

namespace pagelend {

/// One set's clean pages on their way to lenders. Neighbours go to one lender, so that its loss is
/// repaired by long reads. A page stays in memory until a lender has taken it, or until a few have
/// not.
class Pushes : PushClient::Pusher {
 public:
  /// What a set does with the results. These calls must not destroy `Pushes`.
  class Listener {
   public:
    virtual ~Listener() = default;
    /// The version to encrypt with. A private set never gives a page the same one twice.
    virtual uint64_t next_version(PageIndex index, const Peer& lender) = 0;
    /// The lender that the page's neighbours went to.
    virtual std::optional<Peer> lender_of_run(PageIndex index) = 0;
    virtual void placed(PageIndex index, const Peer& lender, uint64_t version) = 0;
  };

  Pushes(Borrowing& borrowing, const SetId& set, bool shared, PageCipher& cipher,
         Listener& listener);
  ~Pushes() override;

  /// Does nothing if the page is on its way already.
  void push(PageIndex index, Frame frame, Age age);
  /// The listener hears nothing of the page, and no lender keeps it.
  void cancel(PageIndex index);
  /// The page, if it is on its way.
  Frame held(PageIndex index) const;
  bool holds(PageIndex index) const { return waiting_.contains(index) || sent_.contains(index); }
  size_t waiting() const { return waiting_.size(); }
  size_t in_flight() const { return sent_.size(); }

 private:
  struct Page {
    Frame frame;
    Age age = 0;
    uint8_t tries = 0;
    Ticket ticket = 0;
    uint64_t version = 0;
  };
  struct Flight {
    Peer lender;
    std::vector<PushPages::Page> pages;
  };
  using Pages = std::map<PageIndex, Page>;

  bool push_some() override;
  void answered(Ticket ticket, uint8_t accepted) override;
  std::optional<Peer> choose_lender(Pages::iterator first);
  bool spend(const Peer& lender, Age age);

  Borrowing& borrowing_;
  SetId set_;
  bool shared_;
  PageCipher& cipher_;
  Listener& listener_;
  Pages waiting_;
  Pages sent_;
  std::map<Ticket, Flight> flights_;
  RoomQuestions questions_{borrowing_, *this};
  /// Waiting pages leave in order of index, from here, wrapping around.
  PageIndex cursor_ = 0;
  /// The extent that was last pushed and its lender, which the listener does not know of yet.
  std::optional<std::pair<PageIndex, Peer>> last_extent_;
};

}  // namespace pagelend
