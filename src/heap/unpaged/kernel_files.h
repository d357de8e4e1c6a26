#pragma once

// A read-only mapping of a file that fits when it is made stays the kernel's for good: its pages
// are the page cache's, which all processes share. The node only sets their memory aside.

#include <list>
#include <map>

#include "core/kept/record.h"
#include "heap/unpaged/reservation.h"

namespace pagelend::pager {

class KernelFile;

/// Which of a node's jobs have left each file with the kernel. The first pays for all.
using KernelFileUsers = std::map<std::pair<uint64_t, uint64_t>, std::list<KernelFile*>>;

/// All of the file is on tmpfs, where it stays in memory whether it is mapped or not. So the job's
/// mapping takes none, and paging it would only add a copy. This waits for no server.
bool is_free_to_map(int file, const Quota& quota);

/// A file that one job has left with the kernel. When memory runs short, its reservation becomes
/// firm, and soon covers only what may have been touched. What it cannot cover is memory outside
/// the pager, as far as it is resident.
class KernelFile {
 public:
  /// Of `file` it uses the device, the inode and `bytes`, which is the most that mappings can take.
  KernelFile(Timers& timers, KernelFileUsers& users, Quota& quota, kept::Id job,
             const kept::File& file, std::string_view name);
  KernelFile(const KernelFile&) = delete;
  KernelFile& operator=(const KernelFile&) = delete;
  ~KernelFile();

  const kept::Record<kept::File>& record() const { return record_; }
  const std::string& name() const { return name_; }
  bool is(const kept::File& file) const {
    return users_->first == std::pair(file.device, file.inode) && file_bytes_ == file.bytes;
  }
  /// Sets memory aside for one more mapping, unless that would take an eviction, or could not be
  /// kept up.
  bool add_mapping(size_t bytes);
  /// For a file that only memory has: sets all of it aside, whatever that evicts. False if that
  /// would leave too little to page in.
  bool hold_whole();
  /// For one that an earlier daemon had left. What fits is known only once all jobs have their
  /// pages again.
  void inherit_mapping(size_t bytes);
  void remove_mapping(size_t bytes);
  /// This much more of it may have become resident.
  void add_touched(size_t bytes);
  /// How much of all jobs' mappings of it no memory is set aside for.
  size_t unpaid_bytes() const;

 private:
  KernelFile& payer() const { return *users_->second.front(); }
  /// What all users need.
  size_t needed_pages() const;
  /// The part of that which may be resident.
  size_t touched_pages() const;
  /// Tells the quota what it maps and owes now.
  void count();
  void set_mapped(size_t bytes);
  /// For the payer: brings its reservation as near to that as it can.
  void settle();
  void stand_firm();

  KernelFileUsers& all_users_;
  KernelFileUsers::iterator users_;
  kept::Record<kept::File> record_;
  std::string name_;
  uint64_t file_bytes_;
  Quota& quota_;
  Quota::Files counted_;
  size_t mapped_bytes_ = 0;
  uint64_t touched_bytes_ = 0;
  std::optional<Reservation> reservation_;
  Timer start_paying_;
  /// It runs while a firm reservation covers what has not been touched too.
  Timer trim_;
};

}  // namespace pagelend::pager
