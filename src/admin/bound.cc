#include "admin/bound.h"

#include <fmt/core.h>

namespace pagelend {
namespace {

/// A disk or a link that is busy for this part of the time keeps most requests waiting.
constexpr double kSaturated = 0.7;
constexpr double kFewWritten = 1.0 / 32;

// As `--memory`, `--borrow` and Slurm's `--mem` take it. The margin is for the node's reserves.
std::string with_margin(uint64_t bytes) {
  const uint64_t mebibytes = ((bytes + bytes / 4) >> 20U) + 1;
  return mebibytes < 10240 ? fmt::format("{}M", mebibytes)
                           : fmt::format("{}G", (mebibytes >> 10U) + 1);
}

// More threads are never advised: nothing shows whether they would take each other's memory.
std::string cause_of(Bound bound, uint64_t away) {
  switch (bound) {
    case Bound::link:
      return "Its node's link is full: a quicker one would help, and more nodes would not";
    case Bound::disk_writes:
      return "Its node's disk is busy writing: a quicker one would help, and more nodes would not";
    case Bound::idle_memory:
      return "Its pages come from disk, since the cluster has no memory to lend: more idle nodes "
             "would help";
    case Bound::borrow:
      return fmt::format(
          "Its pages come from disk, since it may borrow no more: --borrow={} would help",
          with_margin(away));
    case Bound::max_borrow:
      return "Its pages come from disk, since the site's max_borrow lets it borrow no more";
    default:
      return "Its threads wait for one page after another, and more nodes would not help";
  }
}

}  // namespace

Bound what_binds(const Symptoms& job) {
  if (job.wants_index && job.computing < 1 - kNotableLoss) return Bound::index;
  if (job.lost < kNotableLoss) return Bound::nothing;
  if (job.waiting_for_disk > job.waiting / 2)
    return job.shortage != Bound::nothing ? job.shortage : Bound::waits;
  if (job.writing > kSaturated && job.written > kFewWritten) return Bound::disk_writes;
  return job.link > kSaturated ? Bound::link : Bound::waits;
}

std::string remedy_for(Bound bound, uint64_t used, uint64_t resident) {
  if (bound == Bound::index)
    return "It has mapped a file that does not fit and is no index: 'pagelend seal FILE' or "
           "'pagelend run --index FILE' would help";
  return fmt::format("{}. With {} of memory on its node, what it has used so far would fit",
                     cause_of(bound, used - std::min(used, resident)), with_margin(used));
}

}  // namespace pagelend
