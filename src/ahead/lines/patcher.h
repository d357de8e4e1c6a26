#pragma once

#include <deque>

#include "ahead/lines.h"
#include "ahead/lines/job_code.h"
#include "ahead/stubs/shared_window.h"
#include "heap/link/channel.h"
#include "heap/options/program_match.h"

namespace pagelend::pager {

/// Has one process's agent put jumps to stubs in the place of its hot loads, and take them out
/// again. It does one thing at a time, and calls each `done` once, perhaps before returning, unless
/// it is destroyed first. A stub is never unmapped, since a thread may be inside it.
class Patcher {
 public:
  /// `channel` leads to the agent's thread.
  Patcher(Timers& timers, BlockingPool& blocking, Channel& channel)
      : blocking_(blocking),
        channel_(channel),
        look_for_debugger_(timers, [this] { look_for_debugger(); }) {}

  const ProcessHandle& process() const { return channel_.process(); }
  /// The loads that are patched now. Their ranges are empty.
  std::vector<ahead::PatchedLoad> loads() const;

  void survey(const Choices& choices, bool is_quick, std::function<void(Survey)> done);
  /// Has the agent map the window, which must last until `close` is done. There is a `refusal` if
  /// the agent refuses, if the process could make memory unreadable behind its back, or if it has
  /// loaded an unlisted library since the survey.
  using Opened = std::function<void(std::optional<OptionOutcome> refusal)>;
  void open(lines::SharedWindow& window, const Opened& done);
  /// Patches those that it can. The window is open.
  void patch(std::vector<HotLoad> loads, std::function<void()> done);
  /// Takes the patches out, and has the agent unmap the window.
  void close(std::function<void()> done);

  /// The agent has answered a request.
  void answered(const job::Message& answer);

  /// Called for each jump that has been written. The process may not live to see the next.
  std::function<void()> on_jump;
  /// As in OptionRule. `open` tells the agent.
  uint64_t ends_on = 0;

 private:
  struct Site {
    HotLoad hot;
    lines::Patch patch;
    uint64_t fallback = 0;
    bool is_patched = false;
  };

  void ask(const job::Message& request, int fd, std::function<void(const job::Message&)> answered);
  /// These call `done` whether they succeed or not.
  void add_site(const HotLoad& hot, const std::function<void()>& done);
  void write_jump(size_t site, std::function<void()> done);
  void look_for_debugger();

  BlockingPool& blocking_;
  Channel& channel_;
  /// It is null if any code may be changed.
  std::shared_ptr<ListedCode> listed_;
  lines::SharedWindow* window_ = nullptr;
  lines::Load::Agent agent_{};
  /// In the order of the window's patches.
  std::vector<Site> sites_;
  std::deque<std::function<void(const job::Message&)>> unanswered_;
  Timer look_for_debugger_;
  Lifetime lifetime_;
};

}  // namespace pagelend::pager
