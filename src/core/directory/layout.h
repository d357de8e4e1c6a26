#pragma once

#include <algorithm>
#include <vector>

#include "core/owner/backing.h"

namespace pagelend {

/// A run's position in its set. Shared pages are held, listed and dropped in whole runs.
using Run = uint32_t;

/// Some of a set's runs, whose entries are on one node.
struct SectionId {
  SetId set;
  uint32_t number = 0;

  auto operator<=>(const SectionId&) const = default;
  static auto fields(auto& self) { return std::tie(self.set, self.number); }
};

/// How a shared set divides. Its id ends in its size, so a lender can work that out too. A span is
/// the runs of one long read, and spans are dealt to the sections in turn.
class Layout {
 public:
  static constexpr Run kSpanRuns = Backing::kMaxReadPages / kRunPages;
  static constexpr Run kMaxSectionRuns = 256;

  static SetId id_of(const SetId& content, PageIndex pages) {
    return {content.high, content.low << 32U | pages};
  }
  explicit Layout(const SetId& set) : set_(set) {}

  const SetId& set() const { return set_; }
  PageIndex pages() const { return static_cast<PageIndex>(set_.low); }
  Run runs() const { return parts(pages(), kRunPages); }
  uint32_t spans() const { return parts(runs(), kSpanRuns); }
  /// The last run may be short.
  PageIndex pages_in(Run run) const { return std::min(kRunPages, pages() - run * kRunPages); }
  uint32_t mask_of(Run run) const { return static_cast<uint32_t>((1ULL << pages_in(run)) - 1); }

  uint32_t sections() const {
    return std::max({1U, std::min(spans(), kUsualSections), parts(runs(), kMaxSectionRuns)});
  }
  SectionId section_of(Run run) const { return {set_, run / kSpanRuns % sections()}; }
  bool has(const SectionId& section, Run run) const {
    return run < runs() && section_of(run) == section;
  }

 private:
  static constexpr uint32_t kUsualSections = 8;
  static uint32_t parts(uint64_t whole, uint32_t each) {
    return static_cast<uint32_t>((whole + each - 1) / each);
  }

  SetId set_;
};

/// The two nodes that keep a section's entries. The second is asked when the first does not answer.
/// `members` is not empty, and sorted by the hash of the address.
inline std::array<Peer, 2> homes_of(const SectionId& section, const std::vector<Peer>& members) {
  const auto next = std::ranges::lower_bound(members, mix(Hash{}(section.set) + section.number), {},
                                             [](const Peer& peer) { return Hash{}(peer.address); });
  const auto first = static_cast<size_t>(next - members.begin());
  return {members[first % members.size()], members[(first + 1) % members.size()]};
}

}  // namespace pagelend
