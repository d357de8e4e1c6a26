#pragma once

#include <functional>
#include <optional>

#include "abi/protocol.h"
#include "heap/paging/process_memory.h"

namespace pagelend::pager {

inline constexpr const char* kMetReplacement =
    "a raw system call unmapped memory just as the node was replacing it";

/// The memory that the node shares with one agent, and the batches of orders that it has been
/// given.
class Orders {
 public:
  using State = job::Order::State;
  struct Entry {
    Range range;
    uint64_t offset = 0;
    job::Order::Task task{};
    bool of_file = false;
    /// For the caller.
    uint64_t key = 0;
    std::optional<uint32_t> slot;
    /// As in job::Order, once it is settled.
    bool has_rest = false;
    bool is_sketched = false;
  };
  /// Called once for each order. The state comes from the agent, and may be anything.
  using Settle = std::function<void(const Entry&, State)>;

  /// Carries the orders out.
  class Agent {
   public:
    virtual ~Agent() = default;
    /// These `orders` are posted. `file` is negative, or a descriptor that the caller keeps.
    virtual void start_batch(job::Kind kind, size_t first, size_t orders, int file) = 0;
    /// Returns once the agent has ended its move, or soon if it does not.
    virtual void await_move() = 0;
    /// The buffer's content is no longer needed.
    virtual void batch_settled() = 0;
  };

  Orders(job::Control& control, Agent& agent) : agent_(agent), control_(&control) {}
  Orders(const Orders&) = delete;
  Orders& operator=(const Orders&) = delete;

  job::Grant& grant() { return control_->grant; }
  job::Call& call() { return control_->call; }
  job::LayoutCall& layout_call() { return control_->layout_call; }
  job::Sketching& sketching() { return control_->sketching; }
  void share_among(size_t threads) { control_->evicting_threads = static_cast<uint8_t>(threads); }
  const std::byte* buffer() const { return control_->buffer.data(); }

  bool is_anchored() const { return control_->is_anchored != 0; }
  bool needs_filter() const { return control_->needs_filter != 0; }
  bool refuses_raw_growth() const { return control_->refuses_raw_growth != 0; }
  /// As in Changes::Listener.
  std::optional<Range> growth() const;
  bool distrusts_clean_pages() const { return control_->distrusts_clean_pages != 0; }
  bool busy() const { return !batches_.empty(); }
  bool is_full() const { return batches_.size() == job::Control::kBatches; }
  /// Which part of the orders, and of the buffer, the next batch gets.
  size_t next_part() const { return busy() && batches_.front().first == 0 ? 1 : 0; }
  /// The userfaultfd is read only between these two. False if the agent is slow over a move: it
  /// then says Kind::read_events when it has finished, and there is no reading to end.
  bool begin_reading();
  void end_reading();
  /// While reading: tells the agent of an event in the range. `event` is one of job::Order's bits,
  /// or 0 for a discard. Orders are cancelled where other memory may have come.
  void mark(Range range, uint8_t event);
  /// While reading: whether this unmap or move of the program's has met a mapping that is going
  /// back to the kernel. The agent may then have replaced what the program had put there.
  bool meets_give_back(Range range, bool is_move) const;
  /// Whether the agent has taken its turn in order to replace a mapping.
  bool is_giving_back() const;
  /// Whether it has one in which it may put pages back by mremap, and whether it has begun to.
  bool may_put_back() const;
  bool is_putting_back() const;
  /// Ends that turn. The unmap of the order's range is then the agent's.
  void accept_replacement();
  /// As in job::Remapping. The other two are about an unmap that is being heard.
  bool moves_lose_watch() const { return control_->remapping.is_on != 0; }
  bool hears_put_back(Range unmapped);
  std::optional<uintptr_t> target_of_move(Range unmapped) const;
  /// At most Control::kMaxOrders, sorted by address. Only evictions may wait behind others. `file`
  /// goes with Kind::give_back.
  void post(job::Kind kind, std::vector<Entry> orders, Settle settle, int file = -1);
  /// For a daemon that takes the process over: cancels what the agent has not begun, and gives the
  /// evictions that are still to be settled, with an empty range for the others.
  std::vector<Entry> unsettled();
  /// The orders are then busy with those, until the agent has been seen to be idle.
  void resume(std::vector<Entry> evictions, Settle settle);
  /// Cancels the orders that overlap the range. False if the agent has begun on one of them.
  bool recall(Range range);
  /// Whether the last batch has left a page of the range with job::Order::kAbandoned.
  bool has_abandoned(Range range) const;
  /// While a batch is being settled: the order so many after the present one, or null.
  const Entry* later(size_t orders) const {
    return orders < unsettled_.size() ? &unsettled_[orders] : nullptr;
  }
  /// The agent has finished, or died. Settles the rest; false if it was in the middle of one.
  bool finish();
  /// The same for the oldest batch alone.
  bool finish_batch();

 private:
  struct Batch {
    size_t first;
    size_t end;
  };

  void publish_end();
  void settle(size_t index, State state);

  Agent& agent_;
  job::Control* control_;
  std::vector<Batch> batches_;
  job::Kind kind_{};
  /// An order's range is emptied once it is settled.
  std::vector<Entry> orders_;
  std::span<const Entry> unsettled_;
  Settle settle_;
  std::vector<Range> abandoned_;
};

}  // namespace pagelend::pager
