#pragma once

#include "core/directory/claims.h"
#include "core/directory/report.h"

namespace pagelend {

/// A file whose pages are named by their content.
class SharedContent : public Backing {
 public:
  /// Whether every page that has been read as intact is known to be the content that the set's id
  /// names. Once it is false, what is read serves this node's job alone.
  virtual bool vouched() const = 0;
};

/// One opening of a shared set. Its pages come from their holders, or else from this node's disk.
/// What holders get is read from disk and checked, never taken from a job, so an eviction is free.
class SharedSet : public PageSet, Fetches::Locator, LineClient::Source {
 public:
  /// The open sets of a node, by the number that their lookups carry.
  using Readers = std::map<uint32_t, SharedSet*>;

  SharedSet(Borrowing& borrowing, Refill& refill, const Homes& homes, DirectoryCounters& counters,
            Duration epoch, Readers& readers, uint32_t reader, const SetId& set,
            std::shared_ptr<Share> share, std::unique_ptr<SharedContent> content);
  ~SharedSet() override;

  void fetch(PageIndex index, Urgency urgency, FetchDone done) override;
  void hurry(PageIndex index) override;
  bool fetch_line(const LineRequest& request,
                  const std::shared_ptr<LineReceiver>& receiver) override;
  bool wants_bytes(PageIndex /*index*/) override { return false; }
  void evicted(PageIndex /*index*/, Frame /*frame*/, Age /*age*/) override {}

  void receive(const Peer& from, Entries& entries);

 private:
  /// A fetch that did not go straight to a holder that had the page.
  struct Detour {
    /// It waits for other nodes until then at most.
    Time until;
    bool rejected = false;
  };

  const SetId& set_id() const override { return layout_.set(); }
  PageCipher& cipher() override { return share_->cipher(); }
  bool is_current(PageIndex /*index*/, uint64_t /*version*/) const override { return true; }
  Frame held(PageIndex index) override { return share_->held(index); }
  Fetches::Whereabouts locate(PageIndex index, Urgency urgency) override;
  std::optional<Fetches::Copy> lost_copy(PageIndex index) override;
  void replica_failed(PageIndex index) override { hints_.forget_former_holder(index / kRunPages); }
  void failed(PageIndex index, const Fetches::Copy& copy, Fetches::Failure failure) override;
  void arrived(PageIndex index, const Fetched& fetched, Urgency urgency) override;

  Detour& detour(PageIndex index);
  bool worth_waiting(PageIndex index, Urgency urgency);
  void hasten_span(Run run);
  void look_again();

  Borrowing& borrowing_;
  const Homes& homes_;
  DirectoryCounters& counters_;
  Readers& readers_;
  uint32_t reader_;
  Layout layout_;
  std::shared_ptr<Share> share_;
  std::unique_ptr<SharedContent> content_;
  Hints hints_;
  Fetches fetches_;
  Claims claims_;
  std::map<PageIndex, Detour> detours_;
  size_t lines_ = 0;
  Timer look_again_;
};

}  // namespace pagelend
