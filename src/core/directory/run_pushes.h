#pragma once

#include "core/directory/layout.h"
#include "core/owner/push_queue.h"

namespace pagelend {

/// Places a shared set's runs. Each goes whole to one lender, or after a refusal whole to another.
class RunPushes : PushQueue {
 public:
  /// Called once for each run, never from within `push`.
  using Done = std::function<void(Run, std::vector<Frame>, bool placed)>;

  RunPushes(Borrowing& borrowing, const SetId& set, PageCipher& cipher, Done done)
      : PushQueue(borrowing, set, true, cipher), done_(std::move(done)) {}

  /// Does nothing if the run is on its way already. It goes to none of `providers`.
  void push(Run run, std::vector<Frame> frames, std::vector<Peer> providers);
  /// Null unless the run is on its way.
  const std::vector<Frame>* frames(Run run) const;
  size_t runs() const { return runs_.size(); }

 private:
  struct Transit {
    std::vector<Frame> frames;
    std::vector<Peer> avoided;
    std::optional<Peer> lender;
    /// The pages that this lender has taken, and those that it has not.
    size_t taken = 0;
    size_t failures = 0;
    uint8_t draws = 0;
    uint64_t number = 0;
  };

  std::optional<PageIndex> most_overdue() const override;
  std::optional<Peer> choose_lender(PageIndex index, Age age) override;
  bool may_follow(const Peer& /*lender*/, Age /*age*/) override { return true; }
  uint64_t next_version(PageIndex /*index*/, const Peer& /*lender*/) override { return 0; }
  void placed(PageIndex index, const Peer& lender, uint64_t version) override;
  void failed(PageIndex index, const Peer& lender, uint8_t times) override;
  void unplaced(PageIndex index) override { finish(index / kRunPages, false); }

  void start_over(Run run, Transit& transit);
  void finish(Run run, bool placed);

  Done done_;
  std::map<Run, Transit> runs_;
  uint64_t runs_pushed_ = 0;
};

}  // namespace pagelend
