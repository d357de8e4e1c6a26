#pragma once

#include <map>

#include "files/imports/imported_slots.h"
#include "heap/linux/mapping_lock.h"
#include "heap/paging/job_status.h"
#include "heap/paging/process_memory.h"
#include "heap/paging/slots.h"
#include "os/process_handle.h"

namespace pagelend::pager {

/// Knows where a job's long reads of files went, so that an index in its heap is lent once for all
/// jobs. The notes are hints: the read is the program's own, and each page is checked after it has
/// left. So they follow no change of the heap, and forked processes have the same.
class Imports final : public SetOpener, public Slots::Reads {
 public:
  /// A read that is about to begin. Anything may be in it.
  struct Read {
    int fd = -1;
    bool is_named = false;
    Range buffer;
    /// Of `buffer.start` in the file.
    uint64_t position = 0;
    /// Called if the note turns out to be of use.
    std::function<void()> used;
    bool may_use_lines = false;
  };

  /// `behind` opens the set of the job's heap, once.
  Imports(Timers& timers, Memory& memory, SetOpener& behind, FileAccess& access, SealOpener& seals,
          TableBudget::Account& tables, JobStatus& status)
      : timers_(timers),
        memory_(memory),
        behind_(behind),
        access_(access),
        seals_(seals),
        tables_(tables),
        status_(status) {}

  std::unique_ptr<PrivateSet> open(Backing& backing) override;

  bool takes_notes() const { return seals_.shares() && !is_closed_; }
  /// Calls `done` once the descriptor is closed, or its server has been slow to answer.
  void note(const ProcessHandle& process, const Read& read, std::function<void()> done);
  /// No file is opened from now on. Calls `done` once they have had time to close.
  void close(std::function<void()> done);
  /// Says in the job's report which of the files would have been worth sealing.
  void note_unsealed();

 private:
  struct Note {
    uintptr_t start;
    /// Where the import's page 0 would be.
    uintptr_t origin;
    uint8_t import;
  };

  bool starts_pages_halfway(uintptr_t address) const override;
  void stored(uintptr_t address, Slots::Slot slot, Bytes page) override;
  const Note* note_for(Range range) const;
  void add(const OfferedFile& file, const Read& read);
  /// Gives what calls `done`, unless a while has passed first and that has done so.
  std::function<void()> at_the_latest(std::function<void()> done);
  void pass_deadlines();

  Timers& timers_;
  Memory& memory_;
  SetOpener& behind_;
  FileAccess& access_;
  SealOpener& seals_;
  TableBudget::Account& tables_;
  JobStatus& status_;
  /// The Scratch owns it.
  ImportedSlots* slots_ = nullptr;
  /// By their ends.
  std::map<uintptr_t, Note> notes_;
  /// By import.
  std::map<uint8_t, std::function<void()>> used_;
  size_t examining_ = 0;
  /// Copying a descriptor waits for a process that is in exec.
  MappingLock copying_{MappingLock::kLongPatience};
  bool is_closed_ = false;
  time_t started_ = time(nullptr);
  std::multimap<Time, std::function<void()>> deadlines_;
  Timer pass_deadlines_{timers_, [this] { pass_deadlines(); }};
  Lifetime lifetime_;
};

}  // namespace pagelend::pager
