#pragma once

#include "heap/paging/address_space.h"
#include "heap/paging/orders.h"

namespace pagelend::pager {

/// Turns a process's victims into orders for its agent, and passes on what comes back: dirty pages
/// to the scratch file, clean ones to their set.
class Evictor {
 public:
  /// `has_work` is called when `post` should be, and does not call it at once.
  Evictor(Quota& quota, JobStatus& status, AddressSpace& space, std::function<void()> has_work);

  /// Null while the process has no agent.
  void use(Orders* orders) { orders_ = orders; }
  /// Takes back the agent's orders in the range. False if it is at work on one.
  bool recall(Range range) { return orders_ == nullptr || orders_->recall(range); }
  /// Pages that count as resident may have gone. The job is being ended.
  bool has_lost_pages() const { return has_lost_pages_; }
  bool has_abandoned(Range range) const {
    return orders_ != nullptr && orders_->has_abandoned(range);
  }

  /// The agent may be at work on a batch.
  bool is_busy() const { return orders_ != nullptr && orders_->busy(); }

  /// Posts the next batch, if there are victims. The orders are not full.
  void post();
  /// Takes on the batch that an earlier daemon had posted. Throws std::runtime_error.
  void resume();
  /// There are victims, and the program has never asked for an eviction itself.
  bool has_victims_unasked() const { return !victims_.empty() && !asked_; }
  /// Keeps every victim that has no order yet.
  void keep_all();

  /// Chooses victims on the job's own account: this many, unless they are hard to find.
  void trim(size_t pages);
  void page_out(Range range);

  /// Whether the agent has lately refused more pages than the process has. Asking starts a new
  /// count.
  bool is_fruitless();
  /// How often that has been so since an eighth of its pages last left.
  size_t fruitless_rounds() const { return fruitless_rounds_; }

 private:
  bool needs_push(PageRef page);
  job::Order::Task task_for(PageRef page);
  bool would_compress(PageRef page, bool is_clean);
  std::optional<Slots::Slot> compress(PageRef page, bool is_clean, const std::byte* bytes,
                                      const Sketcher::Result* sketched);
  void evict_from_image(PageRef page);
  void offer_key(bool is_wanted);
  Orders::Settle settling();
  void settle(const Orders::Entry& order, Orders::State state, const std::byte* buffer);
  void expect_later_orders(const std::byte* buffer);
  const job::Sketching::Result& sketch_of(const Orders::Entry& order) {
    return orders_->sketching().results.at(order.offset / kPageBytes);
  }
  void refused(PageRef page);
  void count_refusal();
  void count_success();
  void release_clean(PageRef page, const std::byte* bytes);
  void store_dirty(PageRef page, const Orders::Entry& order, const std::byte* bytes);
  Scratch::Slot store_whole(PageRef page, const std::byte* bytes, Age age);
  Frame frame_of(PageRef page, const std::byte* bytes);

  Quota& quota_;
  JobStatus& status_;
  AddressSpace& space_;
  Slots& slots_;
  Orders* orders_ = nullptr;
  /// Keys. At most one for each resident page counts.
  std::deque<uint64_t> victims_;
  bool asked_ = false;
  bool has_lost_pages_ = false;
  uintptr_t hand_ = 0;
  size_t refusals_ = 0;
  /// Victims that have stayed, and for which a sweep is to find others.
  size_t to_replace_ = 0;
  size_t evicted_since_fruitless_ = 0;
  size_t fruitless_rounds_ = 0;
};

}  // namespace pagelend::pager
