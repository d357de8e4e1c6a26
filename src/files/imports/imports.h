#pragma once

#include <map>
#include <set>

#include "files/imports/import.h"
#include "files/mapped/file_access.h"
#include "heap/limits/table_budget.h"
#include "heap/paging/job_status.h"
#include "heap/paging/slots.h"

namespace pagelend::pager {

/// The files that one job has imported, and the slots that stand for their pages.
class Imports final : public Slots::OfFiles {
 public:
  using Slot = Slots::Slot;

  /// An import and the slot of its page 0. It lasts at least as long as this pointer.
  struct Imported {
    Imported(Imports& all, const std::shared_ptr<OfferedFile>& file, size_t shift, Slot slot,
             const kept::Found<kept::Import>* earlier = nullptr)
        : import(all.timers_, all.memory_, all.access_, all.scratch_, all.tables_, all.status_,
                 file, shift, slot, earlier),
          first(slot),
          content(file, shift) {
      content.first_slot = slot;
    }
    Import import;
    Slot first;
    FileContent content;
    size_t references = 0;
  };

  /// One `read` of a sealed file.
  struct Reading {
    Reading(std::shared_ptr<Imported> imported, const std::shared_ptr<OfferedFile>& file,
            DescriptorBudget::Ticket ticket)
        : imported(std::move(imported)),
          ticket(std::move(ticket)),
          source(this->imported->import, file) {}
    std::shared_ptr<Imported> imported;
    DescriptorBudget::Ticket ticket;
    ImportSource source;
    /// Set what it points to, in order to hear when the file has been closed after this has gone.
    std::shared_ptr<std::function<void()>> closed;
  };

  Imports(Timers& timers, Memory& memory, FileAccess& access, Scratch& scratch,
          TableBudget::Account& tables, JobStatus& status);

  /// `file` has been prepared. Null if it cannot be imported.
  std::unique_ptr<Reading> begin_reading(const std::shared_ptr<OfferedFile>& file, size_t shift);
  /// Says in the job's report which of the files that it read would have been worth sealing.
  void note_unsealed();
  /// Takes over the imports of an earlier daemon's job. Throws std::runtime_error.
  void inherit(const kept::Estate::Node& job);

 private:
  Stored stored(Slot slot) override;
  const Content& content_of(Slot slot) override { return imported_at(slot).content; }
  bool has(Slot slot) override;
  void retain(Slot slot) override;
  void release(Slot slot) override;
  std::shared_ptr<Imported> import(const OfferedFile& file, size_t shift);
  bool drop_unwritten_copies();
  Imported& imported_at(Slot slot) { return *std::prev(imports_.upper_bound(slot))->second; }
  void sweep();

  Timers& timers_;
  Memory& memory_;
  FileAccess& access_;
  Scratch& scratch_;
  TableBudget::Account& tables_;
  JobStatus& status_;
  std::map<Slot, std::shared_ptr<Imported>> imports_;
  std::set<std::string> unsealed_;
  Timer sweep_;
};

}  // namespace pagelend::pager
