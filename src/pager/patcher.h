#pragma once

#include <deque>

#include "ahead/lines.h"
#include "lines/shared_window.h"
#include "pager/agent_link.h"
#include "pager/job_code.h"
#include "pager/thread_hold.h"

namespace pagelend::pager {

/// Puts jumps to stubs in the place of one process's hot loads, and takes them out again. It does
/// one thing at a time, and calls each `done` once, later, unless it is destroyed first. A stub is
/// never unmapped, since a thread may be inside it.
class Patcher {
 public:
  Patcher(EventLoop& loop, Errands& errands, AgentLink& link)
      : loop_(loop),
        errands_(errands),
        link_(link),
        channel_(link.channel()),
        await_debugger_(loop.timers(), [this] { unpatch_under_debugger(); }) {}

  pid_t process() const { return channel_.peer().pid; }
  /// The loads that may be patched now. Their ranges are empty.
  std::vector<ahead::PatchedLoad> loads() const;

  void survey(std::function<void(Survey)> done);
  /// Has the agent map the window, which must last until `close` is done.
  void open(lines::SharedWindow& window, std::function<void(bool opened)> done);
  /// Patches those that it can. The window is open.
  void patch(std::vector<HotLoad> loads, std::function<void()> done);
  /// Takes the patches out, if the threads can be held, and has the agent unmap the window.
  void close(std::function<void()> done);

  /// The agent has answered a request.
  void answered(const job::Message& answer);

 private:
  struct Site {
    HotLoad hot;
    lines::Patch patch;
    uint64_t fallback = 0;
    /// Writing it again changes nothing, so a thread may be inside.
    std::vector<uint8_t> stub;
    bool is_patched = false;
  };
  /// One site's edits.
  using Edits = std::vector<CodeEdit>;

  void ask(const job::Message& request, int fd, std::function<void(const job::Message&)> answered);
  Site* site_at(uint64_t address);
  void write_jumps(const std::vector<HotLoad>& loads, std::function<void()> done);
  void hold_threads(std::function<void(bool held)> done);
  /// Lets the threads go before it calls `done`, which hears which groups were made whole.
  void edit(std::vector<Edits> groups, std::function<void(const std::vector<bool>&)> done);
  void unpatch();
  void unpatch_under_debugger();
  void unmap_window();

  EventLoop& loop_;
  Errands& errands_;
  AgentLink& link_;
  Channel& channel_;
  lines::SharedWindow* window_ = nullptr;
  lines::Load::Agent agent_{};
  std::vector<Site> sites_;
  std::deque<std::function<void(const job::Message&)>> unanswered_;
  std::shared_ptr<ThreadHold> hold_;
  std::function<void()> closed_;
  Time closing_since_;
  Timer await_debugger_;
  Lifetime lifetime_;
};

}  // namespace pagelend::pager
