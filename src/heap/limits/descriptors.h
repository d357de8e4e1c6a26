#pragma once

#include <sys/types.h>

#include <map>
#include <memory>

namespace pagelend::pager {

/// Shares the daemon's descriptors among users, so that none can use them all up.
class DescriptorBudget {
 public:
  /// The descriptors are the user's until it is destroyed, which happens before the budget is.
  using Ticket = std::shared_ptr<void>;

  /// Raises the process's limit as far as it goes.
  DescriptorBudget();

  /// Null if the user has a quarter of all descriptors already, or all users have three quarters.
  Ticket take(uid_t user, size_t descriptors) {
    return has_room(user, descriptors) ? overdraw(user, descriptors) : nullptr;
  }
  /// Files can be left to the kernel and processes cannot, so files get only three quarters of what
  /// `take` gives, and small ones half.
  Ticket take_for_file(uid_t user, size_t descriptors, uint64_t file_bytes);
  /// For a reader's lanes, beside the `earlier` readers that its user has. Without those it cannot
  /// ask about a writer, so the first sixteenth of a user's part does not depend on what files have
  /// left.
  Ticket take_for_reader(uid_t user, size_t earlier) {
    return 2 * earlier < quarter_ / 16 ? take(user, 2) : take_for_file(user, 2, 0);
  }
  /// A connection gets a sixteenth more, so that the node can hear whose process it must refuse.
  Ticket take_for_connection(uid_t user) {
    return is_within(user, 1, quarter_ + quarter_ / 16) ? overdraw(user, 1) : nullptr;
  }
  bool has_room(uid_t user, size_t descriptors) const;
  /// For descriptors that are open already.
  Ticket overdraw(uid_t user, size_t descriptors);

 private:
  bool is_within(uid_t user, size_t descriptors, size_t share) const;

  size_t quarter_;
  size_t total_ = 0;
  std::map<uid_t, size_t> used_;
};

}  // namespace pagelend::pager
