#pragma once

#include <map>

#include "core/directory/homes.h"
#include "core/directory/messages.h"

namespace pagelend {

/// One section's entries at one of its homes: who holds each run, who is loading it, and how many
/// copies it should have. Everything in it lapses unless it is heard again.
class Section {
 public:
  static constexpr size_t kMaxReaders = 1024;
  /// How long a reader has to load a run, and a doubted provider to speak up.
  static constexpr Duration kClaimTerm = 1s;
  static constexpr Duration kDoubtTerm = 200ms;

  Section(const SectionId& id, Duration epoch, Time now) : id_(id), epoch_(epoch), since_(now) {}

  Noted announced(const Peer& provider, Announce announce, Time now);
  Entries look_up(const Peer& reader, const LookUp& request, Time now);
  /// True if the provider is to be asked for a sign of life.
  bool doubt(const Peer& provider, Time now);
  void give_up(Run run) { claims_.erase(run); }
  void renew(const Peer& reader, Run run, Time now);

  /// Forgets what has lapsed. False if nothing is left.
  bool expire(const Homes& homes, Time now);
  /// Once an epoch: sets how many copies each run should have, and returns those that should go.
  /// Adds to `unheard` the providers whose word that has to wait for.
  std::vector<Entries::Copy> balance(Time now, std::set<Peer>& unheard);

  void report(SharedSetReport& report, bool first_home) const;

 private:
  struct Provider {
    Announce announce;
    Time heard;
    Time expires;
    Time asked;
    /// When it last announced a new run.
    Time grew;
  };
  struct Reader {
    Time heard;
    uint32_t fetches = 0;
    uint32_t providers = 0;
  };
  using Providers = std::map<Peer, Provider>;
  struct Copies {
    std::vector<const Providers::value_type*> providers;
    uint64_t served = 0;
  };
  using Runs = std::map<Run, Copies>;

  Runs by_run() const;
  size_t wanted(Run run) const;
  uint64_t all_fetches() const;
  size_t most_extra_copies(const Runs& runs) const;
  uint64_t fair_load() const;
  size_t copies_for(Run run, const Copies& copies, uint64_t fair) const;
  void set_wanted(const Runs& runs);

  SectionId id_;
  Duration epoch_;
  Time since_;
  Label label_;
  Providers providers_;
  std::map<Peer, Reader> readers_;
  struct Claim {
    Peer reader;
    Time expires;
  };
  std::map<Run, Claim> claims_;
  /// Only the runs that should have more than one copy.
  std::map<Run, size_t> wanted_;
};

}  // namespace pagelend
