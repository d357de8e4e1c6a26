#include "files/images/image_plans.h"

#include <sys/mman.h>

#include "files/images/forked_heap.h"
#include "files/images/image.h"

namespace pagelend::pager {
namespace {

constexpr size_t kMinSharedBytes = size_t{1} << 20U;
/// Each stretch makes two more of the process's mappings, of which the kernel allows 65,530.
constexpr size_t kMaxMappings = 16384;

std::span<const KernelMapping> overlapping(const std::vector<KernelMapping>& all, Range range) {
  const auto first = std::ranges::partition_point(
      all, [&](const KernelMapping& each) { return each.range.end <= range.start; });
  return {first, std::find_if(first, all.end(), [&](const KernelMapping& each) {
            return each.range.start >= range.end;
          })};
}

/// Visits each page in the range that is an unwritten whole page of the content, and private.
template <class Visit>
void for_each_page(AddressSpace& space, const Content& content, Range range, Visit visit) {
  for (Chunk* chunk : space.table().overlapping(range)) {
    if (chunk->image || chunk->file) continue;
    for (PageRef page{chunk}; page; page = page.next()) {
      const std::optional<PageIndex> index = content.index_of(page);
      if (index && page.range().within(range).bytes() == kPageBytes) visit(page.range(), *index);
    }
  }
}

std::vector<Area> stretches_in(AddressSpace& space, const Content& content, Range range) {
  std::vector<Area> stretches;
  if (content.is_lost()) return stretches;
  if (content.mapped != nullptr) {
    std::ranges::copy_if(
        space.areas().within(range), std::back_inserter(stretches),
        [&](const Area& area) { return area.file.get() == content.mapped && !area.image; });
    return stretches;
  }
  if (content.forked) range = range.within(content.forked->range());
  if (range.empty()) return stretches;
  for_each_page(space, content, range, [&](Range page, PageIndex index) {
    const uint64_t offset = uint64_t{index} * kPageBytes;
    Area* last = stretches.empty() ? nullptr : &stretches.back();
    if (last != nullptr && last->range.end == page.start &&
        last->offset + last->range.bytes() == offset) {
      last->range.end = page.end;
    } else {
      stretches.push_back({.range = page, .offset = offset});
    }
  });
  return stretches;
}

bool is_plain_paged_memory(const KernelMapping& mapping) {
  return mapping.anonymous && mapping.has_flag("um") && mapping.has_flag("rd") &&
         !mapping.executable && mapping.protection_key == 0 && !mapping.has_flag("wf") &&
         !mapping.has_flag("lo") && !mapping.has_flag("sl");
}

int protection_of(const KernelMapping& mapping) {
  return (mapping.has_flag("rd") ? PROT_READ : 0) | (mapping.writable ? PROT_WRITE : 0) |
         (mapping.executable ? PROT_EXEC : 0);
}

}  // namespace

std::function<bool(bool)> enter_image(AddressSpace& space, const Area& area,
                                      std::function<void()> refused) {
  return [&space, area, left = area.range, refused = std::move(refused)](bool placed) mutable {
    if (!placed) {
      refused();
      return true;
    }
    const Area slice = area.within(space.first_slice(left));
    space.set_image_of_pages(slice);
    left.start = slice.range.end;
    if (left.empty()) space.set_image_of_areas(area);
    return left.empty();
  };
}

std::vector<Remapper::Replacement> plan_sharing(AddressSpace& space, const Content& content,
                                                const std::shared_ptr<Image>& image,
                                                const std::vector<KernelMapping>& actual,
                                                const CheckPages& check,
                                                const std::function<void()>& refused) {
  if (content.forked) content.forked->bind(image, space);
  std::vector<Remapper::Replacement> replacements;
  for (const KernelMapping& mapping : actual) {
    if (!is_plain_paged_memory(mapping)) continue;
    for (Area rest : stretches_in(space, content, mapping.range)) {
      if (rest.range.bytes() < kMinSharedBytes || rest.range.contains(Userfault::kProbed)) continue;
      rest.image = image;
      while (!rest.range.empty() && actual.size() + 2 * replacements.size() < kMaxMappings) {
        const ImageFiles::Place place = image->files()->place_of(rest.offset);
        const Area part = rest.within({0, rest.range.start + place.bytes_left});
        rest = rest.within({part.range.end, rest.range.end});
        const auto is_unchanged = [&space, content, part, check] {
          if (!part.file && !check(part.range)) return false;
          const std::vector<Area> now = stretches_in(space, content, part.range);
          return now.size() == 1 && now[0].range == part.range && now[0].offset == part.offset;
        };
        replacements.push_back({.area = part,
                                .protection = part.file ? PROT_READ : protection_of(mapping),
                                .omitted_on_fork = mapping.has_flag("dc"),
                                .image = place.for_jobs,
                                .offset = place.offset,
                                .is_still_wanted = is_unchanged,
                                .finish = enter_image(space, part, refused)});
      }
    }
  }
  return replacements;
}

// A device that reads the memory has been given pages of the process's own, which would be lost.
std::vector<Remapper::Replacement> plan_unsharing(AddressSpace& space, const Area& area,
                                                  const std::vector<KernelMapping>& actual,
                                                  size_t room,
                                                  const std::function<void()>& refused) {
  // The stack may grow meanwhile.
  const size_t piece = round_up(
      std::clamp(room / 2, area.range.bytes() / kMaxMappings + 1, area.range.bytes() + kPageBytes),
      kPageBytes);
  std::vector<Remapper::Replacement> replacements;
  size_t bytes = 0;
  for (const KernelMapping& mapping : overlapping(actual, area.range)) {
    if (!mapping.has_flag("ui") || mapping.copied_bytes > 0 || mapping.protection_key != 0)
      return {};
    Area rest = area.within(mapping.range);
    rest.image = nullptr;
    bytes += rest.range.bytes();
    while (!rest.range.empty()) {
      const Area part = rest.within({0, rest.range.start + piece - rest.offset % kPageBytes});
      rest = rest.within({part.range.end, rest.range.end});
      replacements.push_back(
          {.area = part,
           .protection = part.file ? job::StandIn::kForFile : protection_of(mapping),
           .omitted_on_fork = mapping.has_flag("dc"),
           .finish = enter_image(space, part, refused)});
    }
  }
  if (bytes != area.range.bytes()) replacements.clear();
  return replacements;
}

}  // namespace pagelend::pager
