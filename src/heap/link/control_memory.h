#pragma once

#include <memory>

#include "abi/control.h"
#include "os/fd.h"

namespace pagelend::pager {

/// The memory that the node shares with one agent.
class ControlMemory {
 public:
  /// Makes it, unless there is an `inherited` one. Throws std::system_error.
  explicit ControlMemory(Fd inherited);
  ControlMemory(const ControlMemory&) = delete;
  ControlMemory& operator=(const ControlMemory&) = delete;
  ~ControlMemory() = default;

  int fd() const { return file_.get(); }
  uint64_t inode() const;
  job::Control& get() { return *control_; }
  /// It stays mapped for as long as anybody has this.
  const std::shared_ptr<job::Control>& shared() const { return control_; }
  /// Gives the buffer's pages back to the kernel.
  void free_buffer();

 private:
  Fd file_;
  std::shared_ptr<job::Control> control_;
};

}  // namespace pagelend::pager
