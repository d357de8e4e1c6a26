#pragma once

#include <optional>
#include <unordered_map>

#include "core/directory/homes.h"
#include "core/directory/messages.h"
#include "core/directory/report.h"

namespace pagelend {

/// A reader's copy of a set's entries, so that a warm fetch is one round trip. It is refreshed a
/// section at a time, behind the fetches that use it.
class Hints {
 public:
  /// `can_copy` is asked for each lookup. `label` outlives it.
  Hints(Context& context, Links& links, const Homes& homes, DirectoryCounters& counters,
        Duration epoch, const SetId& set, const Label& label, uint32_t reader,
        std::function<bool()> can_copy);

  /// One of the run's providers, and never a lost one.
  std::optional<Peer> provider(Run run) const;
  std::vector<Peer> providers(Run run) const;
  /// For a run without a provider: the last that it had, whose mirror may still serve it.
  std::optional<Peer> former_provider(Run run) const;
  void forget_former_provider(Run run) { former_.erase(run); }
  /// Whether some reader was loading the run.
  bool loading(Run run) const;
  /// When it last heard that some run was being loaded.
  Time saw_loading() const { return saw_loading_; }
  /// When the run's home last answered.
  Time answered(Run run) const { return sections_[layout_.section_of(run).number].answered; }
  /// How long the lack of a provider is believed while a section is being loaded.
  Duration trust_while_changing() const;

  /// A fetch is going to that provider, or a shard's has gone to what then was one.
  void used(Run run, const Peer& provider);
  /// The provider did not have the run, whatever its home says for a while.
  void refute(Run run, const Peer& provider);

  /// Keeps only those providers of the run's section that its home has last named.
  void drop_guesses(Run run);

  /// For a run without a provider. Asks its home unless it has just answered. True if an answer is
  /// to be expected.
  bool inquire(Run run);
  /// Offers to load these runs of one section.
  void claim(std::vector<Run> runs);
  void renew_claim(Run run);
  void receive(const Peer& from, Entries& entries);

  /// If set, it hears of each run that has gained or lost a provider.
  std::function<void(Run)> changed;

 private:
  struct Known {
    /// Both are sorted.
    std::vector<Entries::Copy> copies;
    std::vector<Run> loading;
    /// The copies that a new home has not named.
    std::vector<Entries::Copy> guessed;
    Time answered = Time::min();
    /// When a lookup that has not been answered counts as lost.
    Time awaited_until{};
    bool changing = true;
  };
  struct Provider {
    uint32_t copies = 0;
    /// Halved each epoch.
    uint32_t fetches = 0;
  };

  Known& known(Run run) { return sections_[layout_.section_of(run).number]; }
  std::span<const Entries::Copy> copies(Run run) const;
  void ask(Run run, LookUp request);
  void replace_copies(Known& section, std::vector<Entries::Copy> copies);

  Context& context_;
  Links& links_;
  const Homes& homes_;
  DirectoryCounters& counters_;
  Duration epoch_;
  Layout layout_;
  const Label& label_;
  uint32_t reader_;
  /// The nodes that read the set, by the last answer.
  uint32_t readers_ = 0;
  std::function<bool()> can_copy_;
  std::vector<Known> sections_;
  /// Where each run's copies start in its section's, if it has any. A search is too slow for lines.
  std::vector<uint16_t> places_ = std::vector<uint16_t>(layout_.runs());
  std::map<Entries::Copy, Time> refuted_;
  std::unordered_map<Run, Peer> former_;
  std::unordered_map<Peer, Provider, Hash> providers_;
  /// Fetches in the present epoch, which ends at `epoch_ends_`, and in the last.
  uint32_t fetches_ = 0;
  uint32_t fetches_before_ = 0;
  Time epoch_ends_{};
  Time saw_loading_ = Time::min();
};

}  // namespace pagelend
