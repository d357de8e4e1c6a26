#include "pager/unpaged/take_over.h"

#include "pager/files/mapped_file.h"

namespace pagelend::pager {
namespace {

// A private mapping that has been written to has pages of its own.
bool shows_only(const KernelMapping& mapping, const MappedFile& file) {
  return mapping.file == file.name_in_proc() && mapping.has_flag("rd") && !mapping.writable &&
         !mapping.executable && mapping.own_bytes == 0 && mapping.protection_key == 0;
}

std::vector<Area> areas_in(Range range, const std::shared_ptr<MappedFile>& file,
                           const std::vector<KernelMapping>& actual) {
  std::vector<Area> areas;
  auto mapping = std::ranges::upper_bound(actual, range.start, {},
                                          [](const KernelMapping& each) { return each.range.end; });
  for (; mapping != actual.end() && mapping->range.overlaps(range); ++mapping) {
    const Area area = Area{.range = mapping->range,
                           .file = file,
                           .offset = mapping->offset,
                           .shared = mapping->shared,
                           .omitted_on_fork = mapping->has_flag("dc")}
                          .within(range);
    const bool is_in_file =
        area.offset + area.range.bytes() <= round_up(file->bytes(), kOsPageBytes);
    if (is_in_file && shows_only(*mapping, *file)) areas.push_back(area);
  }
  return areas;
}

}  // namespace

TakeOver::TakeOver(Timers& timers, AddressSpace& space, Grant& grant, JobStatus& status,
                   Faults& faults, std::function<void()> paged)
    : space_(space),
      grant_(grant),
      status_(status),
      faults_(faults),
      paged_(std::move(paged)),
      await_heap_(timers, [this] { page_due_files(); }) {}

void TakeOver::use(Remapper* remapper) {
  remapper_ = remapper;
  page_due_files();
}

bool TakeOver::follow(const Call& call) {
  using Kind = job::Call::Kind;
  if (call.kind == Kind::give_back || call.kind == Kind::forget_files) mappings_.erase(call.range);
  if (call.kind == Kind::give_back) note_giving_back(call.range);
  if (call.kind == Kind::forget_files) given_back_.erase(call.range);
  if (call.kind != Kind::leave_file) return true;
  auto mapping = std::exchange(offered_, {});
  if (!mapping || mapping->bytes != call.range.bytes()) return false;
  const bool is_due = mapping->file->paged() != nullptr;
  mappings_.add(call.range, std::move(mapping));
  if (is_due) page_due_files();
  return true;
}

// Each area goes back whole.
void TakeOver::note_giving_back(Range range) {
  for (const Area& part : space_.areas().within(range)) {
    if (!part.file) continue;
    given_back_.put({.range = space_.areas().find(part.range.start)->range});
    status_.note(
        fmt::format("{} went back to the kernel: the program changed its mapping or its limits",
                    part.file->name()));
  }
}

void TakeOver::follow_wanted_files() {
  for (const Area& area : space_.areas().within(job::kEverywhere)) {
    if (!area.file || !area.file->successor) continue;
    const size_t bytes = area.range.bytes();
    area.file->successor->inherit_mapping(bytes);
    mappings_.add(area.range,
                  std::make_shared<KernelMappings::Mapping>(area.file->successor, bytes));
  }
}

// The agent tells the node of forks and the like only once the heap is paged.
void TakeOver::page_due_files() {
  if (remapper_ == nullptr || !mappings_.has_due()) return;
  grant_.take_over();
  if (grant_.is_open()) return await_heap_.start_in(1ms);
  faults_.suspect_files();
  remapper_->add(std::bind_front(&TakeOver::plan, this));
}

std::vector<Remapper::Replacement> TakeOver::plan(const std::vector<KernelMapping>& actual) {
  std::vector<Remapper::Replacement> replacements;
  for (const auto& part : mappings_.take_due()) {
    const std::shared_ptr<MappedFile> file = part->mapping->file->paged();
    const auto decline = [this, file](std::string_view reason) {
      status_.note(fmt::format("{} could not be paged: {}", file->name(), reason));
    };
    if (actual.empty()) {
      decline("the node cannot trace the process that maps it");
      given_back_.put({.range = part->range});
    }
    for (const Area& area : areas_in(part->range, file, actual)) {
      // The part keeps the memory set aside until the kernel has let go of it.
      const auto finish = [this, area, part, decline](bool placed) {
        placed ? space_.map(area) : decline("the kernel refused another mapping");
        if (area.file->is_wanted()) follow_wanted_files();
        paged_();
        return true;
      };
      const auto is_still_wanted = [this, area, part] {
        if (area.file->is_wanted()) mappings_.add(area.range, part->mapping);
        return !area.file->is_wanted();
      };
      replacements.push_back({.area = area,
                              .is_new = true,
                              .protection = job::StandIn::kForFile,
                              .omitted_on_fork = area.omitted_on_fork,
                              .is_still_wanted = is_still_wanted,
                              .finish = finish});
    }
  }
  return replacements;
}

}  // namespace pagelend::pager
