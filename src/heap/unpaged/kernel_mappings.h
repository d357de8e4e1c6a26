#pragma once

#include "heap/paging/address_space.h"
#include "heap/paging/call.h"
#include "heap/paging/job_status.h"
#include "heap/unpaged/kernel_files.h"

namespace pagelend::pager {

/// Where the kernel serves one process's read-only mappings of files, as far as the agent's hooks
/// have said. None of them is ever paged. This only tells what they cost.
class KernelMappings {
 public:
  /// One call of mmap. It stays paid for until its last part has gone, in forked children too.
  struct Mapping {
    /// Without a file, no memory is set aside for it.
    Mapping(std::shared_ptr<KernelFile> file, size_t bytes) : file(std::move(file)), bytes(bytes) {}
    Mapping(const Mapping&) = delete;
    Mapping& operator=(const Mapping&) = delete;
    ~Mapping() {
      if (file) file->remove_mapping(bytes);
    }

    std::shared_ptr<KernelFile> file;
    size_t bytes;
    /// A ChunkContent::Copy keeps its memory, whatever the program does with its mapping.
    bool is_copy = false;
  };

  KernelMappings(AddressSpace& space, JobStatus& status) : space_(space), status_(status) {}

  void copy_from(const KernelMappings& parent);
  /// Takes over those that an earlier daemon knew.
  void inherit(const kept::Found<kept::Space>& earlier,
               const std::map<kept::Id, std::shared_ptr<KernelFile>>& files);
  /// For the process's next Call::Kind::leave_file.
  void offer(std::shared_ptr<Mapping> mapping) { offered_ = std::move(mapping); }
  /// Call it for each call of the agent's. False if it lacks its offer, which an earlier daemon
  /// had.
  bool follow(const Call& call);
  /// Without a `mapping`, no memory is set aside for it.
  void add(Range range, std::shared_ptr<Mapping> mapping);

  /// The process has this much resident of all its files. Which files those are would take a walk
  /// of its page tables, so it counts for each.
  void saw_resident(size_t bytes);
  size_t paid_bytes() const;
  bool has_copies() const;
  /// It names in the job's report each file that no longer fits.
  bool has_unpaid();

 private:
  struct Part {
    Range range;
    /// Null if it is unpaid.
    std::shared_ptr<Mapping> mapping;
    kept::Record<kept::LeftMapping> record;
    /// What its file has been told of.
    size_t touched_bytes = 0;
  };

  void append(Range range, std::shared_ptr<Mapping> mapping);
  void erase(Range range);
  void follow_change(Range range);

  AddressSpace& space_;
  JobStatus& status_;
  /// The agent has at most a few thousand.
  std::vector<Part> parts_;
  std::shared_ptr<Mapping> offered_;
};

}  // namespace pagelend::pager
