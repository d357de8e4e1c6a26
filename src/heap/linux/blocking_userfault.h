#pragma once

#include <linux/userfaultfd.h>

#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "heap/linux/userfault_gate.h"
#include "heap/paging/process_memory.h"
#include "os/fd.h"

namespace pagelend::pager {

/// It can wait for the process's mapping lock.
bool has_dead_memory(int userfaultfd);

/// One process's userfaultfd. No call throws, since the process can change or die at any time.
/// Most wait for as long as the process holds its mapping lock, and no signal ends that. So the
/// daemon's loop uses a Userfault instead.
///
/// It may have lanes, which are further userfaultfds of the process. Each call then goes through
/// the one that watches its address, and only `fd`, `gate`, `enable` and `read` are its own.
class BlockingUserfault {
 public:
  using Status = ProcessMemory::Status;
  using Filled = ProcessMemory::Filled;

  explicit BlockingUserfault(Fd fd) : shared_(std::make_shared<Shared>(std::move(fd))) {}
  int fd() const { return shared_ ? shared_->fd.get() : -1; }
  UserfaultGate& gate() const { return shared_->gate; }
  /// The same userfaultfd, whose calls are `busy` unless it is lent.
  BlockingUserfault for_shard() const;

  /// Each may be called once, in this order. The lanes watch nothing until the second.
  void add_lanes(std::vector<BlockingUserfault> lanes) const { shared_->lanes = std::move(lanes); }
  void set_stripes(job::Stripes stripes) const { shared_->stripes = stripes; }
  job::Stripes stripes() const { return shared_->stripes; }
  /// Other threads than the one that adds them may look only once there are stripes.
  std::span<const BlockingUserfault> lanes() const { return shared_->lanes; }
  /// Its own, and then those of the lanes if there are stripes.
  std::vector<int> descriptors() const;
  const BlockingUserfault& watcher_of(uintptr_t address) const;
  /// As much of the range's start as has one watcher.
  Range first_piece(Range range) const;

  // These never wait.

  /// Sets up a descriptor that a job has sent. False if it is no new userfaultfd.
  bool enable() const;
  /// The messages that are waiting, as many as fit.
  std::span<uffd_msg> read(std::span<uffd_msg> room) const;
  void wake(Range range) const;
  void wake_all() const;
  /// A thread has changed the mappings, and its event is unread or has only just been read.
  bool has_event() const;

  // These can.

  bool watch(Range range, uint64_t more_modes = 0) const;
  /// The same for writes to what `write_protect` covers, and for no missing page.
  bool watch_writes(Range range) const;
  bool write_protect(Range range) const;
  void unwatch(Range range) const;
  /// Fills what is missing, and wakes the threads that wait for it.
  /// Without `wakes`, that is left to the caller.
  Filled fill(Range range, const std::byte* bytes, bool writable, bool wakes = true) const;
  /// Maps pages that an image has, write-protected, and wakes nobody.
  Filled map_image(Range range) const;
  /// At most kMaxZeroBytes, writable.
  Filled fill_with_zeros(Range range, bool wakes = true) const;
  Status make_writable(Range range) const;
  /// For memory that nobody serves any more. Whoever waits for a page gets SIGBUS, or EFAULT in a
  /// system call. Call it again and again. Gives the userfaultfds of children forked meanwhile.
  /// The parts that can wait are left to `make`.
  using MakeCall = std::function<void(const std::function<void()>&)>;
  std::vector<Fd> refuse_faults(const MakeCall& make = &std::function<void()>::operator()) const;
  bool is_dead() const { return has_dead_memory(fd()); }
  /// Does nothing, and gives `failed` or `done` if one watched mapping has the whole range.
  Status status_at(Range range) const;
  /// The same for a range that has no image, which is quicker.
  Status status_of_anonymous(Range range) const;
  /// The same for any number of mappings.
  Status status_of_all(Range range) const;

  /// The address that `is_dead` asks about, which must never map an image.
  static constexpr uintptr_t kProbed = 0x10000;
  static constexpr size_t kMaxZeroBytes = 64 * kOsPageBytes;

 private:
  struct Shared {
    explicit Shared(Fd fd) : fd(std::move(fd)) {}

    UserfaultGate gate;
    Fd fd;
    std::vector<BlockingUserfault> lanes;
    std::atomic<job::Stripes> stripes;
  };

  std::span<const BlockingUserfault> open_lanes() const;
  /// Stops at the first piece for which `visit` gives false, and gives that.
  template <class Visit>
  bool all_pieces(Range range, Visit visit) const;
  /// Makes an ioctl that an event must keep out, through the address's watcher.
  Status call(uintptr_t address, unsigned long number, void* request) const;
  bool watch_piece(Range piece, uint64_t modes) const;
  Status make_piece_writable(Range piece) const;
  Status status_of_piece(Range piece) const;
  void poison(uintptr_t half) const;
  /// `request` fills part of the range, and gives the bytes that it has, or 0 with errno set.
  template <class Request>
  Filled fill_by(Range range, Request request) const;

  std::shared_ptr<Shared> shared_;
  UserfaultGate::Who who_ = UserfaultGate::Who::loop;
};

inline bool is_event(const uffd_msg& message) { return message.event != UFFD_EVENT_PAGEFAULT; }
bool is_userfaultfd(int fd);

}  // namespace pagelend::pager
