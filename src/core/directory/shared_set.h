#pragma once

#include "core/directory/preload.h"
#include "core/directory/report.h"
#include "core/owner/charged_locators.h"

namespace pagelend {

/// One opening of a shared set. Its pages come from their providers, or else from this node's disk.
/// What providers get is read from disk and checked, never taken from a job, so an eviction is
/// free.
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
  void fetch_lines(std::span<LineRequest> requests,
                   const std::shared_ptr<LineReceiver>& receiver) override;
  std::shared_ptr<Locators> locators() override;
  void fetched_by_shards(std::span<const ShardFetch> fetches) override;
  size_t readers() const override { return share_->readers(); }
  bool wants_bytes(PageIndex /*index*/) override { return false; }
  void evicted(PageIndex /*index*/, Frame /*frame*/, Age /*age*/) override {}

  void receive(const Peer& from, Entries& entries);
  /// It goes before the set does.
  std::unique_ptr<Preload> preload();
  const Layout& layout() const { return layout_; }
  /// Whether the page has had no provider, and a load that is under way will bring it.
  bool awaits_load(PageIndex index) const;
  bool has_failed_to_load() const { return claims_.has_failed(); }

 private:
  /// A fetch that did not go straight to a provider that had the page.
  struct Detour {
    /// It waits for other nodes until then at most.
    Time until;
    Time began;
    /// When it first heard that another node is loading the run.
    Time saw_load = kNever;
    bool rejected = false;
    bool waits_ahead = false;
    /// As a fault that has missed.
    bool counted = false;
  };

  const SetId& set_id() const override { return layout_.set(); }
  PageCipher& cipher() override { return share_->cipher(); }
  std::shared_ptr<PageCipher> shared_cipher() override { return share_->shared_cipher(); }
  bool fetch_line(const LineRequest& request, const std::shared_ptr<LineReceiver>& receiver);
  bool is_current(PageIndex /*index*/, uint64_t /*version*/) const override { return true; }
  Frame held(PageIndex index) override { return share_->held(index); }
  Fetches::Whereabouts locate(PageIndex index, Urgency urgency) override;
  std::optional<Fetches::Copy> lost_copy(PageIndex index) override;
  void replica_failed(PageIndex index) override {
    hints_.forget_former_provider(index / kRunPages);
  }
  void failed(PageIndex index, const Fetches::Copy& copy, Fetches::Failure failure) override;
  void arrived(PageIndex index, const Fetched& fetched, Urgency urgency) override;

  void publish(Run run);
  Detour& detour(PageIndex index);
  bool worth_waiting(PageIndex index, Urgency urgency);
  bool worth_sparing_server(PageIndex index, Urgency urgency);
  void hasten_span(Run run);
  void look_again(std::optional<SectionId> only = {});

  Borrowing& borrowing_;
  const Homes& homes_;
  DirectoryCounters& counters_;
  Duration epoch_;
  Readers& readers_;
  uint32_t reader_;
  Layout layout_;
  std::shared_ptr<Share> share_;
  std::unique_ptr<SharedContent> content_;
  Hints hints_;
  Fetches fetches_;
  Claims claims_;
  std::map<PageIndex, Detour> detours_;
  /// Those of them that have given up on another node's load.
  std::set<PageIndex> own_reads_;
  size_t lines_ = 0;
  Timer look_again_;
  ChargedLocators locators_{borrowing_.context.timers, borrowing_.memory};
};

}  // namespace pagelend
