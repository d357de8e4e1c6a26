#pragma once

#include "ahead/counters.h"
#include "ahead/job_pages.h"
#include "ahead/prefetch/presence_marks.h"
#include "ahead/scout_process.h"
#include "heap/link/agent_link.h"

namespace pagelend::pager {

/// Has one process's agent start and end the runners of its scouts, and tells their faults from the
/// program's.
class Runners : public ahead::RunnerHost {
 public:
  struct Parts {
    Slicer& slicer;
    AddressSpace& space;
    AgentLink& agent;
  };

  Runners(Parts parts, ahead::JobPages& pages, ahead::Counters& counters)
      : parts_(parts), job_pages_(pages), counts_(counters) {}

  /// If the fault is a runner's, this interrupts it. Nothing is ever loaded for one.
  bool turns_away(const Fault& fault);

 private:
  struct Runner {
    uint32_t number;
    pid_t thread;
    int socket;
    /// Its last fault may be read after it has been ended.
    Time forgotten_at = kNever;
  };

  int presence() override;
  uint32_t start_runner(int socket) override;
  void runner_started(uint32_t number, pid_t thread, int socket) override;
  void end_runner(uint32_t number) override;

  Parts parts_;
  ahead::JobPages& job_pages_;
  ahead::Counters& counts_;
  std::optional<PresenceMarks> marks_;
  std::vector<Runner> runners_;
  uint32_t last_number_ = 0;
  Lifetime lifetime_;
};

}  // namespace pagelend::pager
