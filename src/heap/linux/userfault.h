#pragma once

#include <linux/userfaultfd.h>

#include <memory>
#include <span>
#include <vector>

#include "heap/paging/process_memory.h"
#include "os/fd.h"

namespace pagelend::pager {

inline constexpr const char* kTampered = "it tampered with its userfaultfd";

/// One process's userfaultfd. No call throws, since the process can change or die at any time.
class Userfault {
 public:
  using Status = ProcessMemory::Status;
  using Filled = ProcessMemory::Filled;

  explicit Userfault(Fd fd) : fd_(std::make_shared<Fd>(std::move(fd))) {}
  int fd() const { return fd_->get(); }

  /// Sets up a descriptor that a job has sent. False if it is no new userfaultfd.
  bool enable();

  /// The messages that are waiting, as many as fit.
  std::span<uffd_msg> read(std::span<uffd_msg> room);

  bool watch(Range range, uint64_t more_modes = 0);
  /// The same for writes to what `write_protect` covers, and for no missing page.
  bool watch_writes(Range range);
  bool write_protect(Range range);
  void unwatch(Range range);
  /// Fills what is missing, and wakes the threads that wait for it.
  /// Without `wakes`, that is left to the caller.
  Filled fill(Range range, const std::byte* bytes, bool writable, bool wakes = true);
  /// Maps pages that an image has, write-protected, and wakes nobody.
  Filled map_image(Range range);
  /// At most kMaxZeroBytes, writable.
  Filled fill_with_zeros(Range range, bool wakes = true);
  Status make_writable(Range range);
  /// For memory that nobody serves any more. Whoever waits for a page gets SIGBUS, or EFAULT in a
  /// system call. Call it again and again. Gives the userfaultfds of children forked meanwhile.
  std::vector<Fd> refuse_faults();
  void wake(Range range);
  void wake_all();
  bool is_dead() const;
  /// A thread has changed the mappings, and its event is unread or has only just been read.
  bool has_event();
  /// False if the kernel has unmapped some of it, which it does not always report.
  bool watches(Range range);
  /// Does nothing, and gives `failed` or `done` if one watched mapping has the whole range.
  Status status_at(Range range);
  /// One of the kernel's mappings has all of it, and is watched. Also true while `has_event`.
  bool watches_as_one(Range range);

  /// The address that `has_event` and `is_dead` ask about, which must never map an image.
  static constexpr uintptr_t kProbed = 0x10000;
  static constexpr size_t kMaxZeroBytes = 64 * kOsPageBytes;

 private:
  void poison(uintptr_t half);
  /// `request` fills part of the range, and gives the bytes that it has, or 0 with errno set.
  template <class Request>
  Filled fill_by(Range range, Request request);

  std::shared_ptr<Fd> fd_;
};

bool is_userfaultfd(int fd);

}  // namespace pagelend::pager
