#pragma once

#include "core/owner/activity.h"
#include "core/owner/allowance.h"
#include "core/owner/bulk_loader.h"
#include "core/owner/duplicates.h"
#include "core/owner/lent_copies.h"
#include "core/owner/pushes.h"
#include "core/owner/recount.h"
#include "core/replicas/adoptions.h"

namespace pagelend {

class Owner;

/// A private set. A page is away from its eviction until it is next fetched, and a hole while it is
/// away and on disk only.
class OwnedSet : public PrivateSet,
                 Fetches::Locator,
                 Pushes::Listener,
                 BulkLoader::Source,
                 Adoptions::Source,
                 LineClient::Source,
                 Admission::Applicant {
 public:
  OwnedSet(Owner& owner, const SetId& id, Backing& backing);
  ~OwnedSet() override;

  void fetch(PageIndex index, Urgency urgency, FetchDone done) override;
  void hurry(PageIndex index) override { fetches_.hurry(index); }
  void fetch_lines(std::span<LineRequest> requests,
                   const std::shared_ptr<LineReceiver>& receiver) override;
  std::shared_ptr<Locators> locators() override;
  void fetched_by_shards(std::span<const ShardFetch> fetches) override;
  bool wants_bytes(PageIndex index) override;
  void evicted(PageIndex index, Frame frame, Age age) override;
  void at_home(PageIndex index) override;
  void on_disk(PageIndex first, PageIndex count) override;
  void forget(PageIndex index) override;

  /// Pushes a page that is away, unless no lender would take it.
  void place(PageIndex index, Frame frame, Age age);

  /// News from lenders.
  void moved(const MovedPages& news);
  void kept(const Peer& lender, const KeptPages& news);
  void adopted(const AdoptedReplicas& reply);
  void dropped(const Peer& lender, std::span<const PageIndex> pages);
  void renewed(const Peer& lender, const LeaseRenewed& reply);
  void lender_lost(const Peer& lender);
  /// The answer to a lender whose lease has lapsed.
  RenewLease claim_at(const Peer& lender) const;
  /// Whether that answer should wait, since the lender's pages may have been passed on to it.
  bool awaits_news_of(const Peer& lender) {
    return copies_.size() > 0 && copies_.count_at(lender) == 0 && recount_.may_explain_strays();
  }
  size_t held_pages(std::map<Address, size_t>* by_lender) const {
    return copies_.count_held(by_lender);
  }
  bool wants_replicas_of(const Peer& lender) const { return copies_.names(lender); }

  /// Once an epoch: renews leases and, if idle memory is short, frees copies of resident pages.
  /// If some is free, it begins the refills that had to wait for that.
  void maintain();
  size_t lent_pages() const override { return copies_.count_claimed(); }

 private:
  const SetId& set_id() const override { return id_; }
  PageCipher& cipher() override;
  bool is_current(PageIndex index, uint64_t version) const override;
  Frame held(PageIndex index) override;
  Fetches::Whereabouts locate(PageIndex index, Urgency urgency) override;
  std::optional<Fetches::Copy> lost_copy(PageIndex index) override {
    return adoptions_.is_lacking(index) ? std::nullopt : copies_.recorded(index);
  }
  void reads_for_fault(PageIndex index) override {
    if (!has_place(index)) loader_.widen(index);
  }
  bool is_kept_by_choice(PageIndex index) const override {
    return index < kept_by_choice_.size() && kept_by_choice_[index];
  }
  void replica_failed(PageIndex index) override {
    if (copies_.is_orphan(index)) copies_.erase(index);
  }
  void failed(PageIndex index, const Fetches::Copy& copy, Fetches::Failure failure) override;
  void arrived(PageIndex index, const Fetched& fetched, Urgency urgency) override;

  uint64_t next_version(PageIndex index, const Peer& lender) override {
    return copies_.next_version(index, lender);
  }
  std::optional<Peer> lender_of_run(PageIndex index) override {
    return copies_.lender_of_run(index);
  }
  void placed(PageIndex index, const Peer& lender, uint64_t version) override;
  void unplaced(PageIndex index) override;

  BulkLoader::Room room() const override;
  PageIndex pages() const override { return static_cast<PageIndex>(away_.size()); }
  size_t backlog() const override { return pushes_.waiting(); }
  bool claim(PageIndex first, PageIndex end) override;
  void loaded(PageIndex index, const Fetched& fetched) override;
  /// These many pages have become holes through no fault of the set.
  void lost(size_t pages) override;
  bool may_lend_more() const override {
    return room() == BulkLoader::Room::free && fetches_.choice().worth_refilling();
  }

  size_t take_disk_faults() override { return std::exchange(disk_faults_, 0); }
  bool is_busy() const override { return activity_.busy(); }
  size_t evicted_pages() const override { return away_count_ - holes() + fillable_holes(); }
  std::optional<uint32_t> user() const override { return allowed_.user(); }
  void set_waiting(bool waiting) override;
  void give_up(size_t lent_pages) override {
    if (waiting_) copies_.make_way(lent_pages);
  }

  /// The lender at `from` had the page, and `to` has it now.
  void changed_hands(PageIndex index, const Address& from, const Peer& to);
  void give_up_on_restarts();
  void release_stray(PageIndex index, const Peer& lender);
  void set_away(PageIndex index, bool is_away);
  /// Whether the disk is too quick for a push. The page is marked if so.
  bool keeps_by_choice(PageIndex index);
  void unmark(PageIndex index) {
    if (is_kept_by_choice(index)) kept_by_choice_[index] = false;
  }
  bool away(PageIndex index) const { return index < away_.size() && away_[index]; }
  bool may_have_replica(PageIndex index, const Peer& lender) const;
  bool has_place(PageIndex index) const;
  bool is_hole(PageIndex index) const override;
  /// About how many there are.
  size_t holes() const;
  /// Those for which its allowance has room.
  size_t fillable_holes() const { return std::min(holes(), allowed_more()); }
  /// Its pages on lenders or on their way. A lost lender may come back, so its copies count.
  size_t borrowed() const { return copies_.size() + pushes_.waiting() + pushes_.in_flight(); }
  /// About how many more pages it may push.
  size_t allowed_more() const;
  /// For a page without a place. It may always take the room of its own lost copy.
  bool is_allowed(PageIndex index) const {
    return allowed_.room(borrowed()) > 0 || copies_.recorded(index);
  }
  void push(PageIndex index, Frame frame, Age age);
  bool frees_duplicates() const {
    return allowed_.is_tight() || borrowing_.placement.frees_duplicates();
  }
  /// How many of the pages that it has just fetched may keep their copies even so.
  size_t spared_duplicates() const;

  Owner& owner_;
  Borrowing& borrowing_;
  SetId id_;
  std::vector<bool> away_;
  std::vector<bool> kept_by_choice_;
  size_t away_count_ = 0;
  size_t disk_faults_ = 0;
  Time moved_at_ = Time::min();
  /// When a fetch last had no reason to free its copy.
  Time plentiful_at_ = Time::min();
  /// Lenders whose daemon is being replaced. Until then their pages are no holes.
  std::map<Address, Time> restarting_;
  Timer restart_overdue_{borrowing_.context.timers, [this] { give_up_on_restarts(); }};
  Activity activity_;
  /// For its turn, in a shortage.
  bool waiting_ = false;
  Allowance::Use allowed_;
  LentCopies copies_;
  Adoptions adoptions_{borrowing_, id_, copies_, *this};
  Recount recount_;
  Need need_;
  Duplicates duplicates_;
  Pushes pushes_;
  Fetches fetches_;
  BulkLoader loader_;
};

}  // namespace pagelend
