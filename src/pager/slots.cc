#include "pager/slots.h"

#include "pager/job_context.h"
#include "pager/mapped_file.h"

namespace pagelend::pager {
namespace {

constexpr size_t kMaxImports = 64;
constexpr size_t kMaxUnsealed = 8;
/// A job that streams a file into one buffer after another keeps its import, and its hints.
constexpr Duration kLinger = 1s;

}  // namespace

Slots::Slots(JobContext& job, Timers& timers) : job_(job), sweep_(timers, [this] { sweep(); }) {}

Stored Slots::stored(Slot slot) {
  if (slot < kFirstImported) return {job_.scratch.pages(), slot};
  Imported& imported = imported_at(slot);
  return imported.import.stored(slot - imported.first);
}

void Slots::retain(Slot slot) {
  if (slot < kFirstImported) return job_.scratch.retain(slot);
  ++imported_at(slot).references;
}

void Slots::release(Slot slot) {
  if (slot < kFirstImported) return job_.scratch.release(slot);
  if (--imported_at(slot).references == 0) sweep_.no_later_than(job_.node.now() + kLinger);
}

std::shared_ptr<Slots::Imported> Slots::import(int file, size_t shift) {
  struct stat status{};
  if (shift >= kPageBytes || !is_readable_file(file, status)) return nullptr;
  for (const auto& [first, imported] : imports_) {
    if (imported->import.serves(status, shift)) return imported;
  }
  const Imported* last = imports_.empty() ? nullptr : imports_.rbegin()->second.get();
  const Slot first = last != nullptr ? last->first + last->import.pages() : kFirstImported;
  const auto bytes = static_cast<uint64_t>(status.st_size);
  if (imports_.size() == kMaxImports) return nullptr;
  sweep_.no_later_than(job_.node.now() + kLinger);
  try {
    auto imported = std::make_shared<Imported>(job_, file, shift, first);
    if (imported->import.pages() > std::numeric_limits<Slot>::max() - first) return nullptr;
    return imports_[first] = std::move(imported);
  } catch (const std::runtime_error& error) {
    if (*error.what() != '\0' && bytes >= kWorthSealingBytes && unsealed_.size() < kMaxUnsealed) {
      unsealed_.insert(sealing_advice(file, bytes, error.what()));
    }
    return nullptr;
  }
}

void Slots::sweep() {
  std::erase_if(imports_, [](const auto& entry) {
    return entry.second->references == 0 && entry.second.use_count() == 1;
  });
}

void Slots::note_unsealed() {
  if (job_.counters.evicted_dirty * kPageBytes < kWorthSealingBytes) return;
  for (const std::string& advice : unsealed_) job_.note(advice);
}

}  // namespace pagelend::pager
