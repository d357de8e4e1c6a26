#pragma once

// What readers, providers and homes say to each other. All of it is hints.

#include "core/directory/layout.h"
#include "core/directory/report.h"

namespace pagelend {

/// From a provider to a section's homes, after each change and in each epoch of the set's use: all
/// that it has of the section.
struct Announce {
  static constexpr uint8_t kType = 64;
  static constexpr bool kIsReply = false;
  struct Held {
    Run run = 0;
    /// Pages of this run that it served in the last epoch.
    uint32_t served = 0;
    static auto fields(auto& self) { return std::tie(self.run, self.served); }
  };

  SectionId section;
  /// Pages of the whole set that it served in the last epoch.
  uint32_t load = 0;
  /// It reads the set itself, and so has better uses for the memory than a lender has.
  bool reads = false;
  std::vector<Held> runs;
  /// Unless this is zero, the set is unused. The provider wants a Noted, and may then be silent
  /// about the section for this many epochs.
  uint32_t rest = 0;
  uint32_t serial = 0;
  /// Readers tell it to homes. Homes and providers of an unused set pass it to each other.
  Label label;
  static auto fields(auto& self) {
    return std::tie(self.section, self.load, self.reads, self.runs, self.rest, self.serial,
                    self.label);
  }
};

/// Answers an Announce that has a `rest`.
struct Noted {
  static constexpr uint8_t kType = 72;
  static constexpr bool kIsReply = true;

  SectionId section;
  uint32_t serial = 0;
  /// The home had an entry for this provider.
  bool was_known = false;
  Label label;
  static auto fields(auto& self) {
    return std::tie(self.section, self.serial, self.was_known, self.label);
  }
};

/// From a home to a provider that a reader doubts. It announces the section again at once.
struct AskProvider {
  static constexpr uint8_t kType = 65;
  static constexpr bool kIsReply = false;

  SectionId section;
  static auto fields(auto& self) { return std::tie(self.section); }
};

/// From a reader to a home.
struct LookUp {
  static constexpr uint8_t kType = 66;
  static constexpr bool kIsReply = false;

  SectionId section;
  /// Tells the node's readers apart.
  uint32_t reader = 0;
  /// Runs that it offers to read from its disk, if nobody has them or is reading them.
  std::vector<Run> claims;
  /// It could find a place for another copy of a popular run.
  bool can_copy = false;
  /// A provider that let it down, or zero.
  Peer doubted;
  /// Of the whole set: the pages that it fetches in an epoch, and the providers that it knows.
  uint32_t fetches = 0;
  uint32_t providers = 0;
  Label label;
  static auto fields(auto& self) {
    return std::tie(self.section, self.reader, self.claims, self.can_copy, self.doubted,
                    self.fetches, self.providers, self.label);
  }
};

/// Answers a LookUp with the whole section.
struct Entries {
  static constexpr uint8_t kType = 67;
  static constexpr bool kIsReply = true;
  static constexpr size_t kMaxCopies = 2 * size_t{Layout::kMaxSectionRuns};
  struct Copy {
    Run run = 0;
    Peer provider;
    auto operator<=>(const Copy&) const = default;
    static auto fields(auto& self) { return std::tie(self.run, self.provider); }
  };

  SectionId section;
  uint32_t reader = 0;
  /// The LookUp's claims.
  std::vector<Run> claimed;
  /// The home has had time to hear from every provider.
  bool settled = false;
  /// How many nodes have asked lately.
  uint32_t readers = 0;
  std::vector<Copy> copies;
  /// Runs that some reader is loading, and those of them that have just been given to this one.
  std::vector<Run> loading;
  std::vector<Run> granted;
  static auto fields(auto& self) {
    return std::tie(self.section, self.reader, self.claimed, self.settled, self.readers,
                    self.copies, self.loading, self.granted);
  }
};

template <uint8_t Type>
struct AboutRun {
  static constexpr uint8_t kType = Type;
  static constexpr bool kIsReply = false;

  SetId set;
  Run run = 0;
  static auto fields(auto& self) { return std::tie(self.set, self.run); }
};

/// From a reader to a home: it found no place for a run that it was granted.
using GiveUpRun = AboutRun<68>;
/// From a reader to a provider: its copy fails its check.
using DropRun = AboutRun<69>;
/// From a home to a provider: its copy is surplus.
using RetireRun = AboutRun<70>;
/// From a reader to a home: it still waits for the server to give a run that it was granted.
using StillLoading = AboutRun<71>;

/// To every member: all the sets that this node has pinned.
struct PinnedSets {
  static constexpr uint8_t kType = 73;
  static constexpr bool kIsReply = false;

  std::vector<SetId> sets;
  static auto fields(auto& self) { return std::tie(self.sets); }
};

/// From a provider to that node: it has had to drop some runs.
struct PinnedSetShrank {
  static constexpr uint8_t kType = 74;
  static constexpr bool kIsReply = false;

  SetId set;
  static auto fields(auto& self) { return std::tie(self.set); }
};

/// From a preload that finds no place. A full lender then gives up some of the other sets that
/// nobody uses.
struct MakeWay {
  static constexpr uint8_t kType = 77;
  static constexpr bool kIsReply = false;

  SetId set;
  static auto fields(auto& self) { return std::tie(self.set); }
};

}  // namespace pagelend
