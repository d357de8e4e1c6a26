#pragma once

// A read-only mapping of a file that fits stays the kernel's: its pages are the page cache's, which
// all processes share. The node only sets their memory aside, until that runs short.

#include <list>
#include <map>

#include "core/kept/record.h"
#include "pager/files/offered_file.h"
#include "pager/linux/proc_maps.h"
#include "pager/unpaged/reservation.h"

namespace pagelend::pager {

class KernelFile;
class MappedFile;

/// Which of a node's jobs have left each file with the kernel. The first pays for all.
using KernelFileUsers = std::map<std::pair<dev_t, ino_t>, std::list<KernelFile*>>;

/// All of the file is on tmpfs, where it stays in memory whether it is mapped or not. So the job's
/// mapping takes none, and paging it would only add a copy. This waits for no server.
bool is_free_to_map(int file, const Quota& quota);

/// A file that one job has left with the kernel.
class KernelFile {
 public:
  /// `file` has been examined.
  KernelFile(Timers& timers, KernelFileUsers& users, Quota& quota,
             std::shared_ptr<OfferedFile> file, std::shared_ptr<void> descriptors);
  KernelFile(const KernelFile&) = delete;
  KernelFile& operator=(const KernelFile&) = delete;
  ~KernelFile();

  /// Called from the loop when the job must give up the memory. It leads to `page_as` or to
  /// `await_writer`.
  std::function<void()> take_over;

  OfferedFile& file() { return *file_; }
  /// For the next daemon. It names the file's descriptors, so it must go before they do.
  kept::Record<kept::File>& record() { return record_; }
  /// Sets memory aside for one more mapping, unless that would take an eviction.
  bool add_mapping(size_t bytes);
  /// The same for one that a process has already. If it does not fit, the file is paged.
  void inherit_mapping(size_t bytes);
  /// The same during a take-over. What fits is known only once all jobs have their pages again.
  void take_over_mapping(size_t bytes);
  void remove_mapping(size_t bytes);

  bool is_revoked() const { return is_revoked_; }
  /// Its lease or seal has been checked again. Null if it cannot be paged.
  void page_as(std::shared_ptr<MappedFile> paged);
  /// It cannot be paged before its writer has gone, so `take_over` is called again in a while.
  void await_writer();
  bool awaits_writer() const { return awaits_writer_; }
  const std::shared_ptr<MappedFile>& paged() const { return paged_; }

 private:
  std::list<KernelFile*>& users() { return all_users_.at(key_); }
  /// What all users need.
  size_t needed_pages();
  /// For the first user: makes its reservation that, or has the file paged for all.
  void settle();
  void revoke();
  void stop_paying();

  KernelFileUsers& all_users_;
  KernelFileUsers::key_type key_;
  std::shared_ptr<OfferedFile> file_;
  kept::Record<kept::File> record_;
  /// The most memory that its mappings can take.
  uint64_t file_bytes_;
  std::shared_ptr<void> descriptors_;
  Quota& quota_;
  size_t mapped_bytes_ = 0;
  /// It is among the users as long as it has this.
  std::optional<Reservation> reservation_;
  bool is_revoked_ = false;
  bool awaits_writer_ = false;
  std::shared_ptr<MappedFile> paged_;
  Timer take_over_;
  Timer stop_paying_;
  Timer start_paying_;
};

/// Where one process has such files mapped, as far as the agent's hooks have said.
class KernelMappings {
 public:
  /// One call of mmap. It stays paid for until its last part has gone, in forked children too.
  struct Mapping {
    Mapping(std::shared_ptr<KernelFile> file, size_t bytes) : file(std::move(file)), bytes(bytes) {}
    Mapping(const Mapping&) = delete;
    Mapping& operator=(const Mapping&) = delete;
    ~Mapping() { file->remove_mapping(bytes); }

    std::shared_ptr<KernelFile> file;
    size_t bytes;
  };
  struct Part {
    Range range;
    std::shared_ptr<Mapping> mapping;
  };

  struct KeptPart : Part {
    kept::Record<kept::LeftMapping> record;
  };

  explicit KernelMappings(kept::Id owner) : owner_(owner) {}

  void copy_from(const KernelMappings& parent);
  void add(Range range, std::shared_ptr<Mapping> mapping);
  void erase(Range range);
  /// Whether the file of some is ready to be paged.
  bool has_due() const;
  /// Takes those out. A next daemon finds each for as long as it lasts.
  std::vector<std::shared_ptr<KeptPart>> take_due();
  /// It leaves out the files that have a writer, for which no memory is set aside.
  size_t bytes() const;
  bool any_has_writer() const;

 private:
  KeptPart keep(Part part) const;

  kept::Id owner_;
  /// The agent has at most a few thousand.
  std::vector<KeptPart> parts_;
};

}  // namespace pagelend::pager
