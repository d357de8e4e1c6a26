#pragma once

#include <functional>
#include <string>

#include "abi/protocol.h"
#include "core/kept/estate.h"

namespace pagelend::pager {

/// What a job's records tell a holder, or a daemon that has not taken it over. It owns none of the
/// descriptors, and asks no file server.
struct KeptJob {
  /// `descriptor` gives this process's number for one that a record names.
  explicit KeptJob(const kept::Found<kept::Job>& job,
                   const std::function<int(int32_t)>& descriptor = std::identity());

  /// Call it before giving the job up. If its keeper has said by now that the command has exited,
  /// that was none of our doing. It gets an empty report, and the command's own status stands.
  void release_if_finished() const;
  void refuse(std::string_view reason) const;
  /// Gives it up, and halts its processes. A keeper that has been stopped would do so only after
  /// they had run on for a moment.
  void end() const;

  int keeper;
  int parked_files = -1;
  job::Token token;
};

}  // namespace pagelend::pager
