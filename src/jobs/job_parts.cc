#include "jobs/job_parts.h"

#include "jobs/node_parts.h"

namespace pagelend::pager {
namespace {

constexpr const char* kTooManyTables =
    "jobs have touched more memory, or in more places, than a node of this size can track, and it "
    "was the largest of the user who had most";

}  // namespace

JobParts::JobParts(NodeParts& node, uid_t user, Quota::Caps caps,
                   const std::function<void(const std::string&)>& fail, const kept::Place& place)
    : allowance{.user = user},
      blocking(node.blocking, user),
      files(blocking, node.descriptors, node.disk, node.indexes, allowance),
      status(node.counters.paging, fail, place.owner),
      quota(node.cache.memory, node.cache.resident, std::move(caps)),
      tables(
          node.tables, user, [this] { status.fail(kTooManyTables); }, &quota.tenant()),
      imports(node.loop.timers(), node.cache.memory, node.cache.owner, files, node.seals, tables,
              status),
      scratch(node.loop.timers(), node.cache.memory, node.disk, imports, fail, place, &allowance),
      rival(node.rivals, user, status, scratch),
      patches(node.cache.memory, scratch, node.patches, place),
      twins(node.loop.timers(), patches, tables, quota.limit()),
      slots(node.loop.timers(), quota.limit(), scratch, patches, twins),
      programs(place),
      unpaged(quota, node.unpaged_pages, node.cache.memory.limit()) {
  slots.reads = &imports;
}

std::unique_ptr<AddressSpace> JobParts::make_space(NodeParts& node) {
  return std::make_unique<AddressSpace>(node.slicer, quota, node.parked_pages, tables, slots,
                                        status);
}

}  // namespace pagelend::pager
