#include <sys/ioctl.h>

#include <cstring>

#include "sim/paging/fake_process.h"
#include "sim/world/dice.h"

namespace pagelend::sim {
namespace {

/// A copy from here cannot be made.
constexpr uintptr_t kNeverMapped = 0x10000;
/// Less than the time after which idle shards are dismissed, which wakes all threads.
constexpr Duration kLongestNeedlessWait = 15ms;

Range range_of(uffdio_range range) { return {range.start, range.start + range.len}; }

}  // namespace

void FakeUserfault::queue_changed() const {
  readable();
  process_.readable();
}

void FakeUserfault::interrupt(Random& random) {
  if (faults_.empty()) return;
  process_.verdict().probe("kernel: fault withdrawn");
  const auto waiter = faults_.begin() + static_cast<ptrdiff_t>(below(random, faults_.size()));
  process_.threads.make_ready(waiter->thread);
  faults_.erase(waiter);
}

bool FakeUserfault::has_forgotten(Duration passed) {
  return std::ranges::count_if(faults_, [&](Waiter& waiter) {
           const auto& fault = waiter.message.arg.pagefault;
           const OsPage& page = process_.at(fault.address);
           const bool must_wait =
               !page.frame || (page.is_protected && (fault.flags & UFFD_PAGEFAULT_FLAG_WRITE) != 0);
           waiter.needless = must_wait || !waiter.is_read ? 0ns : waiter.needless + passed;
           return waiter.needless > kLongestNeedlessWait;
         }) > 0;
}

void FakeUserfault::clear() {
  faults_.clear();
  events_.clear();
  changing = 0;
}

bool FakeUserfault::is_readable() const {
  return !events_.empty() || !std::ranges::all_of(faults_, &Waiter::is_read);
}

size_t FakeUserfault::read(std::span<uffd_msg> room) {
  size_t count = 0;
  for (process_.interleave(); count < room.size() && is_readable(); process_.interleave()) {
    if (auto fault = std::ranges::find(faults_, false, &Waiter::is_read); fault != faults_.end()) {
      fault->is_read = true;
      room[count++] = fault->message;
      continue;
    }
    if (Fiber::is_running()) process_.verdict().probe("shard: event read");
    room[count++] = events_.front().message;
    process_.threads.make_ready(events_.front().thread);
    events_.pop_front();
  }
  return count;
}

int FakeUserfault::control(unsigned long command, void* request) {
  if (command == UFFDIO_COPY) process_.dwell_on(static_cast<uffdio_copy*>(request)->dst);
  process_.interleave();
  const int error = carry_out(command, request);
  if (command != UFFDIO_CONTINUE) process_.interleave();
  return error;
}

// The other requests start with their range.
int FakeUserfault::carry_out(unsigned long command, void* request) {
  if (command == UFFDIO_COPY) return copy(*static_cast<uffdio_copy*>(request));
  const Range range = range_of(*static_cast<uffdio_range*>(request));
  if (command == UFFDIO_WRITEPROTECT) return unprotect(range);
  if (command == UFFDIO_REGISTER || command == UFFDIO_UNREGISTER)
    return set_watched(range, command == UFFDIO_REGISTER);
  if (command == UFFDIO_CONTINUE) {
    const int error = refusal_of_one_mapping(range);
    return error != 0 ? error : EINVAL;
  }
  PL_CHECK(command == UFFDIO_WAKE);
  wake(range);
  return 0;
}

int FakeUserfault::refusal() const {
  if (changing > 0) return EAGAIN;
  return process_.is_dead() ? ESRCH : 0;
}

// Linux does not ask whose the mapping is.
int FakeUserfault::refusal_of_one_mapping(Range range) const {
  if (refusal() != 0) return refusal();
  const OsPage& first = process_.at(range.start);
  for (uintptr_t address = range.start; address < range.end; address += kOsPageBytes) {
    const OsPage& page = process_.at(address);
    if (!page.is_watched || page.mapping != first.mapping || page.watcher != first.watcher)
      return ENOENT;
  }
  return 0;
}

// It ends at a page that is present.
int FakeUserfault::copy(uffdio_copy& request) {
  int error = refusal_of_one_mapping({request.dst, request.dst + request.len});
  if (request.src == kNeverMapped) return error != 0 ? error : EFAULT;
  if (error == EAGAIN) process_.verdict().probe("kernel: install refused for an event");
  size_t done = 0;
  for (; error == 0 && done < request.len; done += kOsPageBytes) {
    OsPage& page = process_.at(request.dst + done);
    if (page.frame) {
      process_.verdict().probe("kernel: install met a present page");
      error = done > 0 ? EAGAIN : EEXIST;
      break;
    }
    page.frame = process_.new_frame();
    page.is_protected = (request.mode & UFFDIO_COPY_MODE_WP) != 0;
    std::memcpy(page.frame->words.data(), reinterpret_cast<void*>(request.src + done),
                kOsPageBytes);
  }
  request.copy = done > 0 ? static_cast<int64_t>(done) : -error;
  if ((request.mode & UFFDIO_COPY_MODE_DONTWAKE) == 0) wake({request.dst, request.dst + done});
  return error;
}

int FakeUserfault::unprotect(Range range) {
  if (refusal() != 0) return refusal();
  for (uintptr_t address = range.start; address < range.end; address += kOsPageBytes) {
    if (!process_.at(address).is_watched) return ENOENT;
    process_.at(address).is_protected = false;
  }
  wake(range);
  return 0;
}

int FakeUserfault::set_watched(Range range, bool is_watched) {
  if (process_.is_dead()) return ENOMEM;
  const auto is_anothers = [this](const OsPage& page) {
    return page.is_watched && page.watcher != place_;
  };
  if (std::ranges::any_of(process_.pages(range), is_anothers)) return EBUSY;
  for (OsPage& page : process_.pages(range)) {
    page.is_watched = is_watched && page.is_mapped;
    page.watcher = place_;
  }
  if (!is_watched) process_.verdict().probe("kernel: memory changed its watcher");
  return 0;
}

void FakeUserfault::wake(Range range) {
  std::erase_if(faults_, [&](const Waiter& waiter) {
    if (!range.contains(waiter.message.arg.pagefault.address)) return false;
    process_.threads.make_ready(waiter.thread);
    return true;
  });
}

}  // namespace pagelend::sim
