#pragma once

#include "core/directory/holdings.h"
#include "core/directory/report.h"
#include "core/directory/run_pushes.h"
#include "core/memory/resident_set.h"

namespace pagelend {

/// Counts the runs that all readers on a node keep in its own memory. They are not on their way
/// out.
class KeptRuns {
 public:
  explicit KeptRuns(ResidentSet& resident) : resident_(resident) {}

  size_t count() const { return count_; }
  void add(ptrdiff_t runs) {
    count_ += runs;
    if (runs != 0) resident_.add_fixed(runs * kRunPages);
  }

 private:
  ResidentSet& resident_;
  size_t count_ = 0;
};

/// Finds a place for the runs of a shared set that is open on this node. That is a lender if any
/// has room. If none has and several nodes read the set, each keeps a small share in its own
/// memory, so that busy nodes serve each other. Every frame given to it has passed the seal's
/// check.
class Share : Holdings::Store {
 public:
  Share(Borrowing& borrowing, const Homes& homes, KeptRuns& kept_runs, Duration epoch,
        Holdings& holdings, const SetId& set, std::unique_ptr<PageCipher> cipher, Label label,
        std::function<void()> finished);
  Share(const Share&) = delete;
  Share& operator=(const Share&) = delete;
  ~Share() override;

  /// When the last of these has gone, the node has memory to spare again, so what it kept becomes
  /// hosted pages. Then `finished` is called, which destroys the share.
  std::shared_ptr<Share> open();

  PageCipher& cipher() { return *cipher_; }
  const std::shared_ptr<PageCipher>& shared_cipher() const { return cipher_; }
  const Label& label() const { return label_; }
  /// The page, if it is kept here or on its way to a lender.
  Frame held(PageIndex index) const;

  /// Whether a run would find a place, after `coming` others. The age is as for
  /// Placement::would_place.
  bool has_place(Age age, size_t coming) const;
  void place(Run run, std::vector<Frame> frames, std::vector<Peer> providers);
  /// Tells the run's home that this node will not load it after all.
  void give_up(Run run);
  size_t runs_in_transit() const { return pushes_.runs(); }

  void set_readers(uint32_t readers) { readers_ = std::max(readers, 1U); }
  /// Each opening on this node counts.
  size_t readers() const { return readers_ - 1 + openings_; }
  void report(SharedSetReport& report) const;

 private:
  void hosted(Run run) override;
  void retire(Run run) override;
  void drop(Run run) override;
  Bytes encrypted(PageIndex index) override;

  /// Whether there is room for that many more runs.
  bool memory_allows(size_t runs) const;
  bool may_keep(size_t runs) const;
  void keep(Run run, std::vector<Frame> frames);
  void pushed(Run run, std::vector<Frame> frames, bool placed);
  void adopt_hosted(Run run);
  bool adopt(Run run);
  void leave();
  void hand_over(Run run);
  void review();
  void move_to_lenders();

  Borrowing& borrowing_;
  const Homes& homes_;
  KeptRuns& kept_runs_;
  Duration epoch_;
  Holdings& holdings_;
  Layout layout_;
  std::shared_ptr<PageCipher> cipher_;
  Label label_;
  std::map<Run, std::vector<Frame>> kept_;
  std::map<Run, std::vector<Frame>> retired_;
  RunPushes pushes_;
  /// The kept run that is on its way to a lender.
  std::optional<Run> moving_;
  uint32_t readers_ = 1;
  Time no_place_until_{};
  size_t openings_ = 0;
  std::function<void()> finished_;
  Backlog adoptions_;
  Timer leave_;
  Timer review_;
};

}  // namespace pagelend
