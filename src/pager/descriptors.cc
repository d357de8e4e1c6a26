#include "pager/descriptors.h"

#include <sys/resource.h>

#include <algorithm>

namespace pagelend::pager {
namespace {

/// Keeps the number of processes within what a ResidenceId can count.
constexpr size_t kMaxDescriptors = 131072;

size_t raise_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  return std::min<size_t>(limit.rlim_cur, kMaxDescriptors);
}

}  // namespace

DescriptorBudget::DescriptorBudget() : quarter_(raise_limit() / 4) {}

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
