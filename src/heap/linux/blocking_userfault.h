#pragma once

#include <linux/userfaultfd.h>

#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "heap/paging/process_memory.h"
#include "os/fd.h"

namespace pagelend::pager {

/// One process's userfaultfd. No call throws, since the process can change or die at any time.
/// Most wait for as long as the process holds its mapping lock, and no signal ends that. So the
/// daemon's loop and its workers use a Userfault instead.
class BlockingUserfault {
 public:
  using Status = ProcessMemory::Status;
  using Filled = ProcessMemory::Filled;

  explicit BlockingUserfault(Fd fd) : fd_(std::make_shared<Fd>(std::move(fd))) {}
  int fd() const { return fd_->get(); }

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
  bool is_dead() const;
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
  void poison(uintptr_t half) const;
  /// `request` fills part of the range, and gives the bytes that it has, or 0 with errno set.
  template <class Request>
  Filled fill_by(Range range, Request request) const;

  std::shared_ptr<Fd> fd_;
};

inline bool is_event(const uffd_msg& message) { return message.event != UFFD_EVENT_PAGEFAULT; }
bool is_userfaultfd(int fd);

}  // namespace pagelend::pager
