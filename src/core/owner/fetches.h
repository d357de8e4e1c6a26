#pragma once

#include "core/owner/borrowing.h"
#include "core/owner/disk_reads.h"
#include "core/owner/page_set.h"

namespace pagelend {

/// One set's pending fetches. Each tries this node's memory, then the lenders that the set names,
/// and then the disk, unless that is the quicker. A fault turns to the disk when its lender falls
/// silent, and after kDeadline at the latest; whichever answers first wins.
class Fetches : FetchClient::Asker {
 public:
  /// A read that turns out needless is withdrawn, so the disk gets no more than it has room for.
  static constexpr Duration kDeadline = 13ms;
  /// A file server has room for less: all nodes' faults meet there.
  static constexpr Duration kServerDeadline = 45ms;

  /// An encrypted copy on a lender.
  struct Copy {
    Peer lender;
    uint64_t version = 0;
  };
  struct Whereabouts {
    std::optional<Copy> copy;
    /// The set is finding out, and will call `look_again`.
    bool looking = false;
  };
  enum class Failure : uint8_t { missing, rejected, unanswered };

  /// What a set knows of its pages. These calls may use `Fetches`, but must not destroy it.
  class Locator {
   public:
    virtual ~Locator() = default;
    /// The page, if the set holds it in memory.
    virtual Frame held(PageIndex index) = 0;
    /// Never names a lender that is lost, or a copy that has just `failed`.
    virtual Whereabouts locate(PageIndex index, Urgency urgency) = 0;
    /// A copy whose lender is lost, and may have left a replica.
    virtual std::optional<Copy> lost_copy(PageIndex index) = 0;
    /// Whether the page was not lent because the disk was the quicker at that time.
    virtual bool is_kept_by_choice(PageIndex /*index*/) const { return false; }
    virtual void replica_failed(PageIndex /*index*/) {}
    /// A fault is about to read this page from the disk. What is fetched now shares that request.
    virtual void reads_for_fault(PageIndex /*index*/) {}
    virtual void failed(PageIndex index, const Copy& copy, Failure failure) = 0;
    /// The page has come, and its waiters are about to be told.
    virtual void arrived(PageIndex index, const Fetched& fetched, Urgency urgency) = 0;
  };

  Fetches(Borrowing& borrowing, const SetId& set, PageCipher& cipher, Backing& backing,
          Locator& locator);
  ~Fetches() override;

  /// As in PageSet.
  void fetch(PageIndex index, Urgency urgency, FetchDone done);
  void hurry(PageIndex index);
  /// Answers the page's waiters `superseded`.
  void supersede(PageIndex index);
  /// Asks the locator again for a fetch that was told `looking`.
  void look_again(PageIndex index);
  /// What every set learns from shards' fetches.
  void heard_from_shards(std::span<const ShardFetch> fetches) {
    borrowing_.fetches.heard_from_shards(fetches);
    choice_.fetched(fetches.size());
  }
  bool pending(PageIndex index) const { return pending_.contains(index); }
  size_t faults_on_disk() const { return disk_.urgent_pages(); }

  SourceChoice& choice() { return choice_; }
  const SourceChoice& choice() const { return choice_; }
  /// As DiskReads::sample.
  void sample_disk(PageIndex index) { disk_.sample(index); }

 private:
  enum class Replica : uint8_t { untried, asked, failed };
  struct Pending {
    Handle handle;
    PageIndex index = 0;
    Urgency urgency = Urgency::guess;
    /// When somebody began to wait, or else when it was asked for.
    Time since;
    Duration before_disk{};
    Copy copy;
    Handle request;
    bool looking = false;
    Replica replica = Replica::untried;
    bool on_disk = false;
    /// The disk is read because it is the quicker, or was at the page's eviction.
    bool by_choice = false;
    bool delivering = false;
    /// Most have one waiter, which then takes no allocation.
    FetchDone first_waiter;
    std::vector<FetchDone> other_waiters;
  };
  struct Deadline {
    Time time;
    Handle pending;
  };

  PageCipher& cipher() override { return cipher_; }
  const SetId& set() const override { return set_; }
  void found(PageIndex index, Bytes page, size_t hosted) override {
    deliver(index, {.outcome = Outcome::remote, .bytes = page, .hosted = hosted});
  }
  void rejected(PageIndex index) override { fail(index, Failure::rejected); }
  void missing(PageIndex index) override { fail(index, Failure::missing); }
  void unanswered(PageIndex index) override { fail(index, Failure::unanswered); }
  void overdue(PageIndex index) override;

  Pending* find(PageIndex index) const;
  void remove(const Pending& pending);
  /// Ends the fetch, and then tells its waiters that they get no page.
  void dismiss(Pending& pending, const Fetched& fetched);
  void raise(PageIndex index, Pending& pending, Urgency urgency);
  void look(PageIndex index, Pending& pending);
  bool ask_mirror(PageIndex index, Pending& pending, Copy copy);
  void hedge(PageIndex index, Pending& pending);
  void fail(PageIndex index, Failure failure);
  void turn_to_disk(PageIndex index, Pending& pending);
  void meet_deadlines();
  void drop_deadlines();
  void deliver(PageIndex index, const Fetched& fetched);

  Borrowing& borrowing_;
  SetId set_;
  PageCipher& cipher_;
  Locator& locator_;
  Pool<Pending> pool_{16};
  tsl::robin_map<PageIndex, Pending*, Hash> pending_;
  std::deque<Deadline> deadlines_;
  Timer deadline_;
  SourceChoice choice_;
  DiskReads disk_;
};

}  // namespace pagelend
