#pragma once

#include "core/base/lifetime.h"
#include "core/base/pool.h"
#include "heap/images/image.h"
#include "heap/paging/address_space.h"
#include "heap/paging/held_page.h"
#include "heap/paging/known_access.h"
#include "heap/shards/desk.h"

namespace pagelend::pager {

class Crew;

/// Calls `done` when its last owner lets go, which is when a prefetch is over.
struct Receipt {
  explicit Receipt(std::function<void(bool installed)> done) : done(std::move(done)) {}
  Receipt(const Receipt&) = delete;
  Receipt& operator=(const Receipt&) = delete;
  ~Receipt() { done(installed); }

  std::function<void(bool installed)> done;
  bool installed = false;
};

/// Fetches a process's stored pages and installs them.
class Loader final : ProcessMemory::Client, Image::Claim::Client {
 public:
  Loader(Timers& timers, Quota& quota, JobStatus& status, AddressSpace& space,
         ProcessMemory& memory);
  Loader(const Loader&) = delete;
  Loader& operator=(const Loader&) = delete;
  ~Loader() override { pause(); }

  /// Starts on an absent page whose source is not zeros. With `writable` it arrives dirty.
  /// `fault` is when a thread began to wait for it, if one does.
  void load(PageRef page, Charge charge, Urgency urgency, bool writable,
            std::optional<Time> fault = {}, std::shared_ptr<Receipt> receipt = {});
  /// A thread has been waiting, since `fault`, for a page that is loading.
  void join(PageRef page, bool writable, Time fault);
  /// The loading page is to arrive dirty.
  void expect_write(PageRef page);

  /// Loads those of the pages at these addresses that are stored and absent, once there is
  /// memory for them.
  void prefetch(std::span<const uintptr_t> addresses, Urgency urgency, bool writable = false,
                const std::shared_ptr<Receipt>& receipt = {});
  /// The same for pages that the program has not asked for, and may have no access to.
  void guess(std::vector<uintptr_t> addresses, Urgency urgency, bool writable,
             const std::shared_ptr<Receipt>& receipt = {});
  KnownAccess& known_access() { return known_access_; }
  bool is_worth_prefetching(uintptr_t address);
  /// Counts an absent page that its image has as mapped. If it never is, a fault shows that.
  void expect_mapping(PageRef page);
  const Image::Claim::Client* as_client() const { return this; }
  size_t under_way() const { return loads_.size() + awaiting_memory_; }
  bool awaits_memory() const { return awaiting_memory_ > 0; }

  /// As ProcessMemory::read, for which it is the client.
  std::span<const KernelMessage> read() { return memory_.read(*this); }
  /// Takes back the pages that wait to be installed, and has shards rest. No change to the address
  /// space may begin until this has given true. Shards says when it would.
  [[nodiscard]] bool withdraw();
  /// While paused, the kernel's mappings have changed and ours have not, so nothing is installed.
  void pause();
  /// It also starts on the pages that are incomplete.
  void resume();
  bool paused() const { return paused_; }
  /// While the tables may have pages that the process should not, only faults get any.
  void set_only_faults(bool only_faults) { only_faults_ = only_faults; }
  bool takes_only_faults() const { return only_faults_; }
  /// Gives up the loads of pages that are gone. Call it after a change to the address space.
  void forget_stale();

  /// Whether the process is stalled, or `end_stall` has yet to follow. Meanwhile the loader is
  /// paused, and nothing may happen to the process's pages, so a late call is like a slow one.
  bool is_stalled();
  /// Has `step` run at the end of the stall, before anything else does.
  void after_stall(std::function<void()> step);
  /// Does nothing unless a stall is over. `resume` must follow.
  void end_stall();
  /// Called when one begins. From then on `end_stall` must be called now and then.
  std::function<void()> on_stall = [] {};
  /// kRetryDelay, or more during a long stall.
  Duration retry_delay() const;

  /// The kernel has refused to fill this page, since some of it is not watched. `take_unmapped`
  /// gives the last such page once, and else an empty range.
  void note_unmapped(Range page) { unmapped_ = page; }
  Range take_unmapped() { return std::exchange(unmapped_, {}); }

  /// The process's shards, if it has any. They get the loads that nobody waits for yet.
  Crew* crew = nullptr;
  std::function<bool()> rest_shards;
  /// Hears of each page that the loop itself fetches.
  std::function<void(PageRef)> on_fetch;
  /// `charge` is empty if the page was ordered here.
  void installed_by_shard(PageRef page, const PageEnded& ended, Charge charge);
  /// The loop fetches this page, or all, if it has left them to a shard that has not installed
  /// them.
  void take_order_back(uint64_t key);
  void take_orders_back();

 private:
  struct Load {
    Handle handle;
    Loader* loader = nullptr;
    uint64_t key = 0;
    Range range;
    Charge charge;
    Urgency urgency = Urgency::guess;
    bool writable = false;
    std::shared_ptr<Receipt> receipt;
    std::vector<Time> faults;
    /// These are set once it has arrived. It is held only if it could not be installed.
    std::optional<Outcome> outcome;
    std::unique_ptr<HeldPage> held;
    /// Its waiters are woken only a little after it has come.
    bool lies_in = false;
    /// A shard has it in hand.
    bool is_ordered = false;
    /// For a page of an image.
    std::optional<Image::Claim> claim;
  };
  struct Drop {
    void operator()(const Load* load) const { pool().drop(load->handle); }
  };
  using OwnedLoad = std::unique_ptr<Load, Drop>;

  /// It has all of a thread's loads, since a fetch may be answered after its loader has gone.
  static Pool<Load>& pool();
  OwnedLoad take(uint64_t key);
  /// Null unless the loop has waited for this page, which a shard has installed.
  OwnedLoad take_ordered(PageRef page);

  void prefetch_charged(std::span<const uintptr_t> addresses, Charge charge, Urgency urgency,
                        bool writable, const std::shared_ptr<Receipt>& receipt);
  void fetch(const Load& load, PageRef page);
  void resume(uint64_t key) override;
  void hurry(uint64_t key) override;
  void arrived(Load& load, const Fetched& fetched);
  void install(Load& load, Bytes bytes);
  void installed(const ProcessMemory::Install& install, ProcessMemory::Filled filled,
                 Bytes bytes) override;
  void await_install(const ProcessMemory::Install& install, const ProcessMemory::Filled& filled);
  void enter(PageRef page, bool is_dirty, bool is_demanded, Charge& charge);
  void delay(Load& load, Bytes bytes);
  void count(const Load& load, PageRef page);
  void abandon(const Load& load, PageRef page);
  void install_delayed();
  void complete_marked();
  bool is_in_long_stream(uintptr_t origin);

  Timers& timers_;
  Quota& quota_;
  JobStatus& status_;
  AddressSpace& space_;
  ProcessMemory& memory_;
  KnownAccess known_access_{memory_, quota_.tuning().queued_prefetch};
  /// By the page's key. Each holds a page's charge, so the node's memory bounds them.
  tsl::robin_map<uint64_t, OwnedLoad, Hash> loads_;
  std::vector<Handle> delayed_;
  size_t awaiting_memory_ = 0;
  bool paused_ = false;
  bool only_faults_ = false;
  Range unmapped_;
  /// It is not empty during a stall.
  std::deque<std::function<void()>> after_stall_;
  Time stalled_at_;
  Timer retry_;
  std::vector<Range> lying_in_;
  Timer wake_late_;
  Lifetime lifetime_;
};

}  // namespace pagelend::pager
