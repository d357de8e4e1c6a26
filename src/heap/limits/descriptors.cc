#include "heap/limits/descriptors.h"

#include <algorithm>

#include "os/descriptor_limit.h"

namespace pagelend::pager {
namespace {

/// Keeps the number of processes within what a ResidenceId can count.
constexpr size_t kMaxDescriptors = 131072;
constexpr uint64_t kSmallFileBytes = uint64_t{8} << 20U;

}  // namespace

DescriptorBudget::DescriptorBudget()
    : quarter_(std::min(raise_descriptor_limit(), kMaxDescriptors) / 4) {}

bool DescriptorBudget::is_within(uid_t user, size_t descriptors, size_t share) const {
  const size_t used = used_.contains(user) ? used_.at(user) : 0;
  return total_ + descriptors <= 3 * share && used + descriptors <= share;
}

bool DescriptorBudget::has_room(uid_t user, size_t descriptors) const {
  return is_within(user, descriptors, quarter_);
}

DescriptorBudget::Ticket DescriptorBudget::take_for_file(uid_t user, size_t descriptors,
                                                         uint64_t file_bytes) {
  const size_t share = quarter_ / 4 * (file_bytes < kSmallFileBytes ? 2 : 3);
  return is_within(user, descriptors, share) ? overdraw(user, descriptors) : nullptr;
}

DescriptorBudget::Ticket DescriptorBudget::overdraw(uid_t user, size_t descriptors) {
  total_ += descriptors;
  used_[user] += descriptors;
  return {this, [this, user, descriptors](void* /*self*/) {
            total_ -= descriptors;
            used_[user] -= descriptors;
            if (used_[user] == 0) used_.erase(user);
          }};
}

}  // namespace pagelend::pager
