#include "files/imports/imports.h"

#include "files/mapped/mapped_file.h"

namespace pagelend::pager {
namespace {

constexpr size_t kMaxImports = 64;
constexpr size_t kMaxUnsealed = 8;
/// A job that streams a file into one buffer after another keeps its import, and its hints.
constexpr Duration kLinger = 1s;

}  // namespace

Imports::Imports(Timers& timers, Memory& memory, FileAccess& access, Scratch& scratch,
                 TableBudget::Account& tables, JobStatus& status)
    : timers_(timers),
      memory_(memory),
      access_(access),
      scratch_(scratch),
      tables_(tables),
      status_(status),
      sweep_(timers, [this] { sweep(); }) {
  scratch.on_refusal([this] { return drop_unwritten_copies(); });
}

Stored Imports::stored(Slot slot) {
  Imported& imported = imported_at(slot);
  return {imported.import, slot - imported.first};
}

bool Imports::has(Slot slot) {
  return !imports_.empty() && slot >= imports_.begin()->first &&
         slot - imported_at(slot).first < imported_at(slot).import.pages();
}

void Imports::retain(Slot slot) {
  Imported& imported = imported_at(slot);
  ++imported.references;
  imported.import.retain(slot - imported.first);
}

void Imports::inherit(const kept::Estate::Node& job) {
  for (const auto& earlier : job.all<kept::Import>()) {
    const auto file = access_.inherit_import(earlier.the<kept::File>());
    imports_[earlier->first_slot] =
        std::make_shared<Imported>(*this, file, earlier->shift, earlier->first_slot, &earlier);
    sweep_.start_in(kLinger);
  }
}

void Imports::release(Slot slot) {
  Imported& imported = imported_at(slot);
  imported.import.release(slot - imported.first);
  if (--imported.references == 0) sweep_.no_later_than(timers_.now() + kLinger);
}

bool Imports::drop_unwritten_copies() {
  bool had_any = false;
  for (const auto& [first, imported] : imports_)
    had_any |= imported->import.drop_unwritten_copies();
  return had_any;
}

std::unique_ptr<Imports::Reading> Imports::begin_reading(const std::shared_ptr<OfferedFile>& file,
                                                         size_t shift) {
  if (!file->why_not.empty() || shift >= std::min(kPageBytes, file->bytes())) return nullptr;
  if (!file->why_unsealed.empty() && file->bytes() >= kWorthSealingBytes &&
      unsealed_.size() < kMaxUnsealed) {
    unsealed_.insert(sealing_advice(*file));
  }
  DescriptorBudget::Ticket ticket = access_.ticket_for(*file);
  std::shared_ptr<Imported> imported = ticket && file->seal ? import(*file, shift) : nullptr;
  if (!imported) return nullptr;
  const auto closed = std::make_shared<std::function<void()>>([] {});
  auto reading = std::make_unique<Reading>(std::move(imported),
                                           access_.close_after_use(file, [closed] { (*closed)(); }),
                                           std::move(ticket));
  reading->closed = closed;
  return reading;
}

std::shared_ptr<Imports::Imported> Imports::import(const OfferedFile& file, size_t shift) {
  const auto closed = std::make_shared<OfferedFile>(file.description());
  const std::string content = FileContent(closed, shift).name;
  for (const auto& [first, imported] : imports_) {
    if (imported->import.is_vouched() && imported->content.name == content) return imported;
  }
  if (imports_.size() == kMaxImports) return nullptr;
  const Imported* last = imports_.empty() ? nullptr : imports_.rbegin()->second.get();
  const Slot first = last != nullptr ? last->first + last->import.pages() : Slots::kFirstImported;
  sweep_.no_later_than(timers_.now() + kLinger);
  try {
    auto imported = std::make_shared<Imported>(*this, closed, shift, first);
    if (imported->import.pages() > std::numeric_limits<Slot>::max() - first) return nullptr;
    return imports_[first] = std::move(imported);
  } catch (const std::runtime_error&) {
    return nullptr;
  }
}

void Imports::sweep() {
  std::erase_if(imports_, [](const auto& entry) {
    return entry.second->references == 0 && entry.second.use_count() == 1;
  });
  for (const auto& [first, imported] : imports_) {
    if (imported->references == 0) sweep_.start_in(kLinger);
  }
}

void Imports::note_unsealed() {
  if (status_.counters().evicted_dirty * kPageBytes < kWorthSealingBytes) return;
  for (const std::string& advice : unsealed_) status_.note(advice);
}

}  // namespace pagelend::pager
