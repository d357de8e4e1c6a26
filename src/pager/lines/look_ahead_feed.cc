#include "pager/lines/look_ahead_feed.h"

#include <set>

#include "pager/lines/job_code.h"

namespace pagelend::pager {
namespace {

/// New mappings are noticed this soon. Until then a thread reads them through the kernel.
constexpr Duration kListLasts = 200ms;
/// However often the program unmaps memory, listing takes this part of the time at most.
constexpr int kListingDivisor = 16;

// A file can shrink, and then faults. The node's images cannot, and a program that loses the file
// of its own code is lost anyway.
bool is_lasting(const KernelMapping& mapping, const std::set<KernelMapping::File>& loaded) {
  if (!mapping.readable || mapping.shared) return false;
  if (mapping.anonymous || mapping.name.starts_with("/memfd:pagelend-image"))
    return mapping.writable;
  return loaded.contains(mapping.file);
}

}  // namespace

void LookAheadFeed::serve(Time now) {
  lines::Seats& seats = window_.seats();
  if (!is_translating_ && !program_.is_full() && seats.wanted_code != 0) {
    translate(seats.wanted_code.exchange(0));
  }
  if (is_listing_ || now < next_listing_ || seats.unmappings == 0) return;
  if (seats.unmappings != window_.window().readable.unmappings || now > listed_at_ + kListLasts) {
    listed_at_ = now;
    list_readable();
  }
}

void LookAheadFeed::forget_code() {
  program_.clear();
  ++version_;
}

void LookAheadFeed::translate(uint64_t address) {
  if (window_.window().program.find(address)) return;
  is_translating_ = true;
  const std::span known = window_.window().known_patches();
  blocking_.fetch(
      process_.uid,
      [process = process_, address, patches = std::vector(known.begin(), known.end())] {
        return translate_code(process, address, patches);
      },
      lifetime_.guard([this, version = version_](const lines::Translation& part) {
        if (version == version_) program_.add(part);
        is_translating_ = false;
      }));
}

void LookAheadFeed::list_readable() {
  is_listing_ = true;
  blocking_.fetch(
      process_.uid, [pid = process_.pid] { return read_mappings(pid, "maps"); },
      lifetime_.guard([this, unmappings = window_.seats().unmappings.load()](
                          const std::vector<KernelMapping>& mappings) {
        publish(mappings, unmappings);
        next_listing_ =
            listed_at_ + kListingDivisor * (std::chrono::steady_clock::now() - listed_at_);
        is_listing_ = false;
      }));
}

// A paged file is writable for a moment in an eviction, and may go back to the kernel at any time.
void LookAheadFeed::publish(const std::vector<KernelMapping>& mappings, uint64_t unmappings) {
  std::set<KernelMapping::File> loaded;
  for (const KernelMapping& mapping : mappings) {
    if (mapping.executable && !mapping.anonymous) loaded.insert(mapping.file);
  }
  std::vector<Range> ranges;
  for (const KernelMapping& mapping : mappings) {
    const auto is_file = [](const Area& area) { return area.file != nullptr; };
    if (!is_lasting(mapping, loaded) || std::ranges::any_of(areas_.within(mapping.range), is_file))
      continue;
    if (ranges.empty() || ranges.back().end != mapping.range.start) ranges.push_back(mapping.range);
    ranges.back().end = mapping.range.end;
  }
  window_.set_readable(std::move(ranges), unmappings);
}

}  // namespace pagelend::pager
