#pragma once

#include <ctime>
#include <optional>
#include <span>

#include "abi/presence.h"
#include "abi/span.h"
#include "core/base/types.h"
#include "os/shared_file.h"

namespace pagelend::ahead {

/// A scout's end of its runner: the task that runs its verified code in the job's own memory. Only
/// one of the two runs at a time. The runner ends soon after this does.
class Runner {
 public:
  /// Leaves in the socket what an agent needs to start one. These two throw std::system_error.
  Runner(int socket, int presence);
  /// Waits until that has happened, and gives its thread as the job numbers it. Nothing if the
  /// agent has refused.
  std::optional<pid_t> await_start();

  /// Runs from this slot of the table to the exit. False if it trapped or was interrupted. Throws
  /// std::system_error if it has ended.
  bool run(uint16_t slot);
  /// Its processor time so far.
  Duration work() const;

  std::span<uint8_t> code() const { return {file_.at<uint8_t>(0), Span::kCodeBytes}; }
  std::span<uint64_t> table() const { return {file_.at<uint64_t>(Span::kCodeBytes), Span::kSlots}; }
  std::byte* span() const { return file_.at<std::byte>(Span::kStartInFile); }
  const PresenceMap& presence() const { return *presence_.at<PresenceMap>(0); }
  const RunnerHello& in_job() const { return hello_; }
  int listener() const { return listener_.get(); }
  int file() const { return file_.get(); }

 private:
  /// Gives the number of the runner's next call.
  int await_call();

  int socket_;
  SharedFile file_{kFileName, Span::kFileBytes};
  Mapping presence_;
  RunnerHello hello_;
  Fd listener_;
  uint64_t call_ = 0;
  pid_t thread_ = 0;
  clockid_t clock_ = 0;
};

}  // namespace pagelend::ahead
