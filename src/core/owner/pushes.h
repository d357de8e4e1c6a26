#pragma once

#include "core/owner/push_queue.h"

namespace pagelend {

/// Places a private set's pages one by one. Neighbours go to one lender, so that its loss is
/// repaired by long reads. A page is given up once a few lenders have not taken it.
class Pushes : public PushQueue {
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
    /// No lender has taken the page, which has been dropped.
    virtual void unplaced(PageIndex index) = 0;
  };

  Pushes(Borrowing& borrowing, const SetId& set, bool shared, PageCipher& cipher,
         Listener& listener)
      : PushQueue(borrowing, set, shared, cipher), listener_(listener) {}

  /// Does nothing if the page is on its way already.
  void push(PageIndex index, Frame frame, Age age) { queue(index, std::move(frame), age); }
  /// The listener hears nothing of the page, and no lender keeps it.
  void cancel(PageIndex index);

 private:
  std::optional<Peer> choose_lender(PageIndex index, Age age) override;
  bool may_follow(const Peer& lender, Age age) override { return spend(lender, age); }
  uint64_t next_version(PageIndex index, const Peer& lender) override {
    return listener_.next_version(index, lender);
  }
  void placed(PageIndex index, const Peer& lender, uint64_t version) override {
    listener_.placed(index, lender, version);
  }
  void failed(PageIndex index, const Peer& lender, uint8_t times) override;
  void unplaced(PageIndex index) override {
    ++borrowing().counters.not_placed;
    listener_.unplaced(index);
  }

  std::optional<Peer> draw_lender(PageIndex index, Age age);
  bool spend(const Peer& lender, Age age);

  Listener& listener_;
  /// The extent that was last pushed and its lender, which the listener does not know of yet.
  std::optional<std::pair<PageIndex, Peer>> last_extent_;
};

}  // namespace pagelend
