#pragma once

#include <sys/types.h>

#include <list>

#include "heap/paging/job_status.h"
#include "store/file_disk.h"
#include "store/scratch.h"

namespace pagelend::pager {

/// The jobs of a node, as rivals for what has no limit for each of them: the disk, and room for
/// pages that cannot leave. When that runs out, the largest job of the user who has most is ended,
/// and not whichever job has noticed.
class Rivals {
 public:
  /// One job's place. It sets the hooks of `status` and `scratch`.
  class Entry {
   public:
    Entry(Rivals& rivals, uid_t user, JobStatus& status, Scratch& scratch);
    Entry(const Entry&) = delete;
    Entry& operator=(const Entry&) = delete;
    ~Entry() { rivals_.entries_.erase(place_); }

   private:
    friend class Rivals;

    /// Those for which it is to blame.
    size_t disk_pages() const;
    size_t waiting_pages() const { return scratch_.counters().waiting_pages; }
    bool must_await_disk() const;
    size_t stuck_pages() const { return status_.stuck_pages(); }
    bool make_room_on_disk(Duration waited);
    bool crowds_node() const;

    Rivals& rivals_;
    uid_t user_;
    JobStatus& status_;
    Scratch& scratch_;
    std::list<Entry*>::iterator place_;
    /// It has been ended for its use of the disk.
    bool has_lost_ = false;
    Time warned_ = kNever;
    /// What all jobs could have had of the disk when this one came.
    uint64_t room_bytes_ = rivals_.disk_.free_bytes() + rivals_.disk_.temporary_bytes();
  };

  Rivals(Timers& timers, const FileDisk& disk, size_t memory_pages)
      : timers_(timers), disk_(disk), memory_pages_(memory_pages) {}

  /// No job is ended for the disk until one has waited this long for room.
  Duration full_disk_wait{};

 private:
  Entry& with_most(size_t (Entry::*amount)() const) const;

  Timers& timers_;
  const FileDisk& disk_;
  size_t memory_pages_;
  std::list<Entry*> entries_;
  /// Until then the space of a job that has been ended may still be coming back.
  Time freed_by_{};
};

}  // namespace pagelend::pager
