#pragma once

#include <span>

#include "core/kept/record.h"
#include "heap/linux/blocking_calls.h"

namespace pagelend::pager {

/// Keeps files open by leaving them in flight in a Unix socket, for as long as anybody has that
/// socket. Each of a job's processes ties it to its memory: agent/attaching/memory_anchor.h says
/// how.
class ParkedFiles {
 public:
  /// Throws std::runtime_error if it cannot take an earlier daemon's over.
  explicit ParkedFiles(BlockingCalls blocking, const kept::Place& place = {});

  /// The user may have it, and can only harm their own job with it. It is negative if the daemon
  /// had no descriptor left.
  int socket() const { return receiver_->get(); }

  /// False if the socket takes no more.
  bool add(std::span<const int> files);
  /// Files can leave only in the order of their arrival, so call `keep_only` when this is true.
  bool is_due_for_renewal() const;
  /// Closes all files but these, a little later.
  bool keep_only(std::span<const int> files);

 private:
  BlockingCalls blocking_;
  Fd sender_;
  std::shared_ptr<Fd> receiver_;
  kept::Record<kept::ParkedFiles> record_;
  size_t messages_after_renewal_ = 0;
  bool dropping_ = false;
  Lifetime lifetime_;
};

}  // namespace pagelend::pager
