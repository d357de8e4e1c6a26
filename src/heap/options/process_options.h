#pragma once

#include "heap/linux/blocking_calls.h"
#include "heap/options/program_uses.h"

namespace pagelend::pager {

/// Which options one process has, and what comes of them. Its program is looked at only once an
/// option is asked for, so a process that fits pays nothing.
class ProcessOptions {
 public:
  ProcessOptions(BlockingCalls blocking, ProgramUses& uses) : blocking_(blocking), uses_(uses) {}
  ProcessOptions(const ProcessOptions&) = delete;
  ProcessOptions& operator=(const ProcessOptions&) = delete;

  /// `variables` gives the process's job::Variables.
  void attach(const ProcessHandle& process, std::function<std::string()> variables) {
    process_ = process;
    variables_ = std::move(variables);
  }

  /// It never waits. Until the program is known, an option that depends on that is off.
  const Choices& choices();
  bool is_on(Option option) { return choices().options[option].setting != Setting::off; }
  /// Calls `done` once the choices are final, perhaps before returning, unless this is destroyed.
  void when_known(std::function<void()> done);

  /// A thread waits for a page that is no part of a stream.
  void stalled();
  void tell(Option option, OptionOutcome outcome);
  /// The paths of the files that would have to be listed for lines. `tell` passes them on.
  void set_unlisted(std::vector<std::string> paths) { unlisted_ = std::move(paths); }
  OptionOutcome outcome(Option option) const { return outcomes_[option]; }

 private:
  void look();
  void publish();

  BlockingCalls blocking_;
  ProgramUses& uses_;
  std::optional<ProcessHandle> process_;
  std::function<std::string()> variables_;
  Choices choices_ = choose_for_any(*uses_.rules());
  bool has_looked_ = false;
  bool is_known_ = false;
  std::vector<std::function<void()>> waiting_;
  uint64_t stalls_ = 0;
  ByOption<OptionOutcome> outcomes_;
  std::vector<std::string> unlisted_;
  Lifetime lifetime_;
};

}  // namespace pagelend::pager
