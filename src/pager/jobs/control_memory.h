#pragma once

#include "agent/control.h"
#include "pager/jobs/channel.h"

namespace pagelend::pager {

/// The memory that the node shares with one agent.
class ControlMemory {
 public:
  /// Sends the memory on `channel`. Throws std::system_error.
  ControlMemory(Channel& channel, uint64_t process);
  ControlMemory(const ControlMemory&) = delete;
  ControlMemory& operator=(const ControlMemory&) = delete;
  ~ControlMemory();

  job::Control& get() { return *control_; }
  /// Gives the buffer's pages back to the kernel.
  void free_buffer();

 private:
  job::Control* control_;
};

}  // namespace pagelend::pager
