#pragma once

#include "os/event_loop.h"
#include "pager/cores/core_files.h"
#include "pager/paging/address_space.h"

namespace pagelend::pager {

/// Sends the stored pages of a process that has dumped core, a run at a time, and empties its
/// address space as it goes. Nobody waits for it.
class CoreSender {
 public:
  /// `is_whole` is false if something is known to be missing. `over` is called once, and destroys
  /// it later. Throws std::system_error.
  CoreSender(EventLoop& loop, Slicer& slicer, Quota& quota, JobStatus& status,
             std::shared_ptr<AddressSpace> space, const CoreHead& head, bool is_whole,
             std::function<void()> over);

  /// The other end of its socket, which it then no longer has.
  Fd take_reader() { return std::move(reader_); }
  bool is_over() const { return !watch_; }
  /// It gives up if a writer waits for one of its files.
  void yield_to_writers();
  void give_up() { end(false); }

 private:
  void advance();
  void fetch_run(Charge charge);
  void arrived(Range range, uintptr_t origin, CoreHalf::Kind kind, Bytes bytes);
  void queue(Bytes bytes) {
    unsent_.append(reinterpret_cast<const char*>(bytes.data()), bytes.size());
  }
  void end(bool is_whole);

  Quota& quota_;
  JobStatus& status_;
  std::shared_ptr<AddressSpace> space_;
  bool is_whole_;
  std::function<void()> over_;
  Fd reader_;
  Fd socket_;
  std::string unsent_;
  /// It pays for `unsent_`.
  Charge charge_;
  /// Where the pages end that have been asked for.
  uintptr_t asked_ = 0;
  size_t awaited_ = 0;
  bool has_queued_all_ = false;
  /// It gives up once its job has touched more pages, so that dead processes cannot pile up.
  size_t most_touched_;
  Timer watch_growth_;
  SlicedTask advance_;
  std::optional<Watch> watch_;
  Lifetime lifetime_;
};

}  // namespace pagelend::pager
