#include "heap/unpaged/kernel_mappings.h"

#include <fmt/core.h>

#include <set>

#include "heap/paging/chunk_content.h"

namespace pagelend::pager {
namespace {

constexpr size_t kMaxParts = 16384;

}  // namespace

void KernelMappings::copy_from(const KernelMappings& parent) {
  for (const Part& part : parent.parts_) append(part.range, part.mapping);
}

void KernelMappings::inherit(const kept::Found<kept::Space>& earlier,
                             const std::map<kept::Id, std::shared_ptr<KernelFile>>& files) {
  for (const auto& found : earlier.all<kept::LeftMapping>()) {
    const Range range{found->start, found->end};
    const auto file = files.find(found->file);
    if (file == files.end()) {
      add(range, nullptr);
      continue;
    }
    file->second->inherit_mapping(range.bytes());
    add(range, std::make_shared<Mapping>(file->second, range.bytes()));
  }
}

bool KernelMappings::follow(const Call& call) {
  using Kind = job::Call::Kind;
  if (call.kind == Kind::give_back) follow_change(call.range);
  if (call.kind == Kind::forget_files) {
    std::vector<std::pair<Range, std::shared_ptr<Mapping>>> moved;
    for (const Part& part : parts_) {
      const Range old = part.range.within(call.range);
      if (call.value == 0 || old.empty()) continue;
      const uintptr_t start = call.value + (old.start - call.range.start);
      moved.emplace_back(Range{start, start + old.bytes()}, part.mapping);
    }
    erase(call.range);
    for (auto& [range, mapping] : moved) add(range, std::move(mapping));
  }
  if (call.kind != Kind::leave_file) return true;
  const auto mapping = std::exchange(offered_, {});
  if (!mapping || round_up(mapping->bytes, kOsPageBytes) != call.range.bytes()) return false;
  add(call.range, mapping->file ? mapping : nullptr);
  return true;
}

// The program may go on to write or move them, so that they are no longer the file's pages here.
void KernelMappings::follow_change(Range range) {
  std::vector<Range> changed;
  for (const Part& part : parts_) {
    if (part.mapping && !part.mapping->is_copy && part.range.overlaps(range))
      changed.push_back(part.range.within(range));
  }
  for (const Range part : changed) add(part, nullptr);
  for (const Area& part : space_.areas().within(range)) {
    if (!part.file) continue;
    status_.note(
        fmt::format("a copy of {} went back to the kernel: the program changed its mapping",
                    part.file->name()));
  }
}

void KernelMappings::add(Range range, std::shared_ptr<Mapping> mapping) {
  erase(range);
  append(range, std::move(mapping));
}

void KernelMappings::append(Range range, std::shared_ptr<Mapping> mapping) {
  if (range.empty() || parts_.size() == kMaxParts) return;
  const kept::LeftMapping fields{range.start, range.end,
                                 mapping ? mapping->file->record().id() : kept::Id{}};
  parts_.push_back({range, std::move(mapping), {space_.record().id(), fields}});
}

// The sides are recorded before the whole goes, so that a next daemon misses none.
void KernelMappings::erase(Range range) {
  for (size_t i = parts_.size(); i-- > 0;) {
    const Range whole = parts_[i].range;
    if (!whole.overlaps(range)) continue;
    append({whole.start, range.start}, parts_[i].mapping);
    append({range.end, whole.end}, parts_[i].mapping);
  }
  std::erase_if(parts_, [&](const Part& part) { return part.range.overlaps(range); });
}

void KernelMappings::saw_resident(size_t bytes) {
  for (Part& part : parts_) {
    const size_t touched = std::min(bytes, part.range.bytes());
    if (!part.mapping || touched <= part.touched_bytes) continue;
    part.mapping->file->add_touched(touched - std::exchange(part.touched_bytes, touched));
  }
}

size_t KernelMappings::paid_bytes() const {
  std::map<const KernelFile*, size_t> mapped;
  for (const Part& part : parts_) {
    if (part.mapping) mapped[part.mapping->file.get()] += part.range.bytes();
  }
  size_t paid = 0;
  for (const auto& [file, bytes] : mapped) paid += bytes - std::min(bytes, file->unpaid_bytes());
  return paid;
}

bool KernelMappings::has_copies() const {
  return std::ranges::any_of(
      parts_, [](const Part& part) { return part.mapping && part.mapping->is_copy; });
}

bool KernelMappings::has_unpaid() {
  std::set<const KernelFile*> too_large;
  for (const Part& part : parts_) {
    if (part.mapping && part.mapping->file->unpaid_bytes() > 0)
      too_large.insert(part.mapping->file.get());
  }
  for (const KernelFile* file : too_large) {
    status_.note(fmt::format(
        "{} stays with the kernel: it fitted when it was mapped, and may now pass the limit",
        file->name()));
  }
  return !too_large.empty() ||
         std::ranges::any_of(parts_, [](const Part& part) { return !part.mapping; });
}

}  // namespace pagelend::pager
