#pragma once

#include "pager/address_space.h"

namespace pagelend::pager {

/// Fetches a process's stored pages and installs them.
class Loader {
 public:
  Loader(JobContext& job, AddressSpace& space, Userfault& userfault);

  /// Starts on an absent page whose source is not zeros. With `writable` it arrives dirty.
  /// `fault` is when a thread began to wait for it, if one does.
  void load(PageRef page, Charge charge, Urgency urgency, bool writable,
            std::optional<Time> fault = {});
  /// A thread has been waiting, since `fault`, for a page that is loading.
  void join(PageRef page, bool writable, Time fault);

  /// Loads those of the pages at these addresses that are stored and absent. Guesses take only the
  /// memory that is free now, and other pages wait for theirs.
  void prefetch(std::span<const uintptr_t> addresses, Urgency urgency, bool writable = false);

  /// While paused, the kernel's mappings have changed and ours have not, so nothing is installed.
  void pause() { paused_ = true; }
  void resume();
  bool paused() const { return paused_; }
  /// Gives up the loads of pages that are gone. Call it after a change to the address space.
  void forget_stale();

 private:
  struct Load {
    uint64_t key;
    Range range;
    Charge charge;
    Urgency urgency;
    bool writable;
    std::vector<Time> faults;
    /// These are set once it has arrived. The frame holds it only if it could not be installed.
    Outcome outcome{};
    Frame frame;
  };

  bool is_worth_prefetching(uintptr_t address);
  void prefetch_charged(std::span<const uintptr_t> addresses, Charge charge, Urgency urgency,
                        bool writable);
  void arrived(Load& load, const Fetched& fetched);
  /// False if it must be tried again. Otherwise the load is destroyed.
  bool install(Load& load, Bytes bytes);
  void count(const Load& load, PageRef page);
  void abandon(const Load& load, PageRef page);
  void install_delayed();

  JobContext& job_;
  AddressSpace& space_;
  Userfault& userfault_;
  /// By the page's key. Each holds a page's charge, so the node's memory bounds them.
  tsl::robin_map<uint64_t, std::shared_ptr<Load>> loads_;
  std::vector<std::weak_ptr<Load>> delayed_;
  size_t awaiting_memory_ = 0;
  bool paused_ = false;
  Timer retry_;
  std::shared_ptr<void> alive_ = std::make_shared<char>();
};

/// How soon to try again when the kernel is busy with an event.
inline constexpr Duration kRetryDelay = 50us;
inline constexpr const char* kNoMemoryForPage =
    "the kernel has no memory for one of its pages: its cgroup's limit is too low";

}  // namespace pagelend::pager
