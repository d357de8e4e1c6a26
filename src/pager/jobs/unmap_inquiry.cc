#include "pager/jobs/unmap_inquiry.h"

#include "agent/overcommit.h"
#include "pager/linux/proc_maps.h"

namespace pagelend::pager {
namespace {

using Question = FailedUnmaps::Question;

/// What the kernel has in the range that it has told of.
struct Contents {
  Contents(Range range, const std::vector<KernelMapping>& mappings) : free_bytes(range.bytes()) {
    for (const KernelMapping& mapping : mappings) {
      if (!mapping.range.overlaps(range)) continue;
      free_bytes -= std::min(free_bytes, mapping.range.within(range).bytes());
      is_all_watched &= mapping.has_flag("um");
      // The second flag is that of huge pages, and of the kernel's own mappings.
      stops_unmap |=
          mapping.has_flag("sl") || (mapping.has_flag("de") && mapping.range.end > range.end);
    }
  }

  size_t free_bytes;
  bool is_all_watched = true;
  /// A mapping is sealed, or cannot be split where the range ends.
  bool stops_unmap = false;
};

/// What the mappings are like at Question::seam.
enum class Seam : uint8_t { joined, cut_between_equals, other };

Seam seam_of(const Question& question, const std::vector<KernelMapping>& mappings) {
  const auto at = [&](uintptr_t address) {
    return std::ranges::find_if(
        mappings, [address](const KernelMapping& each) { return each.range.contains(address); });
  };
  const auto below = at(question.seam - 1);
  const auto above = at(question.seam);
  if (question.is_joined) return Seam::joined;
  if (below == mappings.end() || above == mappings.end()) return Seam::other;
  if (above->range.start < question.seam) return Seam::joined;
  const auto traits = [](const KernelMapping& mapping) {
    return std::tie(mapping.flags, mapping.protection_key, mapping.name);
  };
  return traits(*below) == traits(*above) ? Seam::cut_between_equals : Seam::other;
}

// A call fails only for a reason, and leaves the cut that it has made. Growth leaves none, unless
// the added part has since been made to differ. Either sign can be undone by the program's next
// call, so both must agree.
FailedUnmaps::Answer judge_by_mappings(const ProcessHandle& process, const Question& question) {
  const size_t machine = agent::ram_and_swap_bytes();
  const size_t room = std::min(room_for_mappings(process), machine);
  const std::vector<KernelMapping> mappings = read_mappings(process, "smaps");
  if (mappings.empty()) return std::nullopt;
  const Contents contents(question.unmapped, mappings);
  const Seam seam = seam_of(question, mappings);
  if (contents.stops_unmap || contents.free_bytes > room || room == 0) {
    return seam == Seam::cut_between_equals && !question.has_resident ? UnmapOutcome::failed
                                                                      : UnmapOutcome::unknown;
  }
  if (question.has_resident) return UnmapOutcome::done;
  const bool adds_nothing =
      contents.free_bytes == 0 && contents.is_all_watched && question.unmapped.bytes() <= machine;
  return seam == Seam::joined || (seam == Seam::other && adds_nothing) ? UnmapOutcome::done
                                                                       : UnmapOutcome::unknown;
}

// A success leaves no page, and none can come while the node serves no fault.
FailedUnmaps::Answer inquire(const ProcessHandle& process, const Question& question) {
  const Fd pagemap = open_pagemap(process);
  if (!pagemap) return std::nullopt;
  for (const Range part : question.parts) {
    if (!populated_halves(pagemap, part, 1).empty()) return UnmapOutcome::failed;
  }
  return question.has_resident && question.is_joined ? UnmapOutcome::done
                                                     : judge_by_mappings(process, question);
}

}  // namespace

FailedUnmaps::Inquire inquiry_of(const ProcessHandle& process, BlockingCalls blocking) {
  return [=](const Question& question, std::function<void(FailedUnmaps::Answer)> answer) {
    blocking.fetch([=] { return inquire(process, question); }, std::move(answer));
  };
}

}  // namespace pagelend::pager
