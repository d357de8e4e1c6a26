#pragma once

#include <map>

#include "heap/linux/blocking_userfault.h"
#include "heap/linux/mapping_lock.h"

namespace pagelend::pager {

inline constexpr const char* kTampered = "it tampered with its userfaultfd";

/// One process's userfaultfd, for a thread that serves others too. No call waits for the process,
/// which is stalled instead, as ProcessMemory describes. BlockingUserfault describes the calls.
/// Those that can give nothing do so for a stall, and are to be repeated after it.
class Userfault {
 public:
  using Status = ProcessMemory::Status;
  using Filled = ProcessMemory::Filled;

  explicit Userfault(Fd fd, Duration patience = MappingLock::kPatience)
      : shared_(std::make_shared<Shared>(std::move(fd), patience)) {}
  int fd() const { return blocking().fd(); }
  /// For the blocking pool.
  const BlockingUserfault& blocking() const { return shared_->blocking; }
  /// For other calls that take the process's mapping lock.
  const MappingLock& lock() const { return shared_->lock; }

  bool enable() { return blocking().enable(); }
  void add_lanes(const std::vector<Userfault>& lanes);
  /// Gives nothing while the process is stalled.
  std::span<uffd_msg> read(std::span<uffd_msg> room);
  /// Call it when an event has been read in any other way.
  void forget_answers() { shared_->answers.clear(); }

  std::optional<bool> watch(Range range, uint64_t more_modes = 0);
  /// False if the process is stalled already. Otherwise it is done before the next message is read.
  bool unwatch(Range range);
  Filled fill(Range range, const std::byte* bytes, bool writable, bool wakes = true);
  Filled map_image(Range range);
  Filled fill_with_zeros(Range range);
  Status make_writable(Range range);
  std::vector<Fd> refuse_faults();
  void wake(Range range) { blocking().wake(range); }
  void wake_all() { blocking().wake_all(); }
  /// False while it is stalled.
  bool is_dead() const;
  bool has_event() { return blocking().has_event(); }
  /// False if the kernel has unmapped some of it, which it does not always report. It is true while
  /// `has_event`.
  std::optional<bool> watches(Range range);
  Status status_at(Range range);
  /// As in ProcessMemory.
  std::optional<bool> watches_as_one(Range range);

 private:
  enum class Question : uint8_t { watch, watches, status_at, watches_as_one };
  struct Answer {
    Status status{};
    Time given;
  };
  struct Shared {
    Shared(Fd fd, Duration patience);
    Shared(const Shared&) = delete;
    Shared& operator=(const Shared&) = delete;
    ~Shared();

    BlockingUserfault blocking;
    MappingLock lock;
    /// What has come too late for whoever asked, and the newest of those.
    std::map<std::tuple<Question, uintptr_t, uintptr_t>, std::shared_ptr<const Answer>> answers;
    std::shared_ptr<const Answer> newest;
  };

  template <class Call>
  std::optional<Status> ask(Question question, Range range, Call call);
  template <class Call>
  Filled change(Call call);

  std::shared_ptr<Shared> shared_;
};

}  // namespace pagelend::pager
