#include "core/directory/directory.h"

namespace pagelend {

Directory::Directory(Borrowing& borrowing, Refill& refill, ResidentSet& resident, Lender& lender,
                     const std::vector<Peer>& members, Duration epoch)
    : borrowing_(borrowing),
      refill_(refill),
      homes_(members, borrowing.links),
      epoch_(epoch),
      kept_runs_(resident),
      home_(borrowing.context, homes_, counters_, epoch),
      holdings_(borrowing.context, homes_, borrowing.placement, counters_, epoch, lender),
      pins_(borrowing.context, homes_, holdings_, epoch) {
  borrowing.context.router.on<Entries>([this](const Peer& from, Entries& entries, Bytes) {
    const auto found = readers_.find(entries.reader);
    if (found != readers_.end()) found->second->receive(from, entries);
  });
}

std::unique_ptr<SharedSet> Directory::open(const SetId& set, std::unique_ptr<PageCipher> cipher,
                                           std::unique_ptr<SharedContent> content, Label label) {
  const auto finished = [this, set] { shares_.erase(set); };
  std::unique_ptr<Share>& share = shares_[set];
  if (!share) {
    share = std::make_unique<Share>(borrowing_, homes_, kept_runs_, epoch_, holdings_, set,
                                    std::move(cipher), std::move(label), finished);
  }
  return std::make_unique<SharedSet>(borrowing_, refill_, homes_, counters_, epoch_, readers_,
                                     ++last_reader_, set, share->open(), std::move(content));
}

SharedSetReports Directory::report() const {
  SharedSetReports reports;
  home_.report(reports);
  holdings_.report(reports);
  for (const auto& [set, share] : shares_) share->report(reports[set]);
  return reports;
}

}  // namespace pagelend
