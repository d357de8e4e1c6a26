#include "pager/descriptors.h"

#include <algorithm>

#include "os/descriptor_limit.h"

namespace pagelend::pager {
namespace {

/// Keeps the number of processes within what a ResidenceId can count.
constexpr size_t kMaxDescriptors = 131072;

}  // namespace

DescriptorBudget::DescriptorBudget()
    : quarter_(std::min(raise_descriptor_limit(), kMaxDescriptors) / 4) {}

bool DescriptorBudget::has_room(uid_t user, size_t descriptors) const {
  const size_t used = used_.contains(user) ? used_.at(user) : 0;
  return total_ + descriptors <= 3 * quarter_ && used + descriptors <= quarter_;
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
