#include "pager/jobs/calls.h"

#include "pager/files/importing.h"
#include "pager/files/mapped_file.h"
#include "pager/linux/proc_maps.h"

namespace pagelend::pager {
namespace {

using Kind = job::Call::Kind;

bool is_valid(Range range) {
  return !range.empty() && range.end <= job::kEverywhere.end && range.start % kOsPageBytes == 0 &&
         range.end % kOsPageBytes == 0;
}

}  // namespace

bool Calls::empties_range(const Call& call) {
  return is_valid(call.range) &&
         (call.kind == Kind::map || call.kind == Kind::map_file || call.kind == Kind::grow);
}

bool Calls::changes_pages(const Call& call) {
  return empties_range(call) || call.kind == Kind::pin || call.kind == Kind::import;
}

int64_t Calls::carry_out(const Call& call) {
  const Range range = call.range;
  if (!is_valid(range) && !(call.kind == Kind::hide && range.empty())) return -EINVAL;
  switch (call.kind) {
    case Kind::map:
      return map({.range = range});
    case Kind::map_file:
      return map_file(call);
    case Kind::import:
      return import(call);
    case Kind::grow:
      return grow(range);
    case Kind::on_fork:
      space_.set_fork_advice(range, static_cast<int>(call.value));
      return 0;
    case Kind::lock:
      return lock(range);
    case Kind::pin:
      for (const uintptr_t address : {range.start, range.end - 1}) {
        if (const PageRef page = space_.page_at(address)) page->pinned = true;
      }
      return 0;
    case Kind::will_need:
      advice_.will_need(range);
      return 0;
    case Kind::page_out:
      advice_.page_out(range);
      return 0;
    case Kind::hide:
      return static_cast<int64_t>(advice_.hide(range));
    default:
      return -EINVAL;
  }
}

int64_t Calls::map(const Area& area) {
  if (!userfault_.watch(area.range)) return -ENOMEM;
  space_.map(area);
  return 0;
}

int64_t Calls::map_file(const Call& call) {
  std::shared_ptr<MappedFile> file = std::move(offered);
  if (!file || file->is_wanted()) return -EAGAIN;
  const uint64_t offset = round_down(call.value, kOsPageBytes);
  const uint64_t end = round_up(file->bytes(), kOsPageBytes);
  if (offset > end || call.range.bytes() > end - offset) return -EINVAL;
  return map({.range = call.range,
              .file = std::move(file),
              .offset = offset,
              .shared = (call.value & job::Call::kSharedMapping) != 0});
}

int64_t Calls::import(const Call& call) {
  const auto file = std::move(offered_import);
  if (!file || !userfault_.watches(call.range)) return 0;
  return std::bit_cast<int64_t>(import_into(job_, space_, *file, call.range, call.value));
}

int64_t Calls::grow(Range range) {
  const Area* below = space_.areas().find(range.start - 1);
  if (below == nullptr || below->file || below->image) return 0;
  Area added = *below;
  added.range = range;
  return map(added);
}

// Keys and the like are locked as asked. Whatever else gets locked, eviction leaves where it is.
int64_t Calls::lock(Range range) {
  size_t bytes = 0;
  for (const Area& area : space_.areas().within(range)) bytes += area.range.bytes();
  if (bytes == 0 || locked_bytes(pid) + bytes <= job_.quota.limit() * kPageBytes / 8) return 1;
  job_.note("mlock asked for more than an eighth of the job's memory, which stayed paged");
  return 0;
}

}  // namespace pagelend::pager
