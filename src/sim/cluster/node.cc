#include "sim/cluster/node.h"

namespace pagelend::sim {
namespace {

constexpr size_t kSeeds = 3;

DiskModel scaled(DiskModel model, size_t page_bytes) {
  model.bytes_per_second = model.bytes_per_second * page_bytes / kPageBytes;
  return model;
}

}  // namespace

Node::Node(World& world, Verdict& verdict, NodeIndex index, const NodeOptions& options)
    : verdict(verdict),
      host(world, index),
      cipher(world.random(), options.audit),
      cache(host.context(), cipher,
            {options.pages, world.page_bytes(), options.epochs, options.always_borrow}),
      disk(host.context().timers, scaled(options.disk, world.page_bytes())) {}

std::vector<Address> seeds_for(size_t nodes) {
  std::vector<Address> seeds(std::min(nodes, kSeeds));
  for (NodeIndex node = 0; node < seeds.size(); ++node) seeds[node] = address_of(node);
  return seeds;
}

Racks racks_for(size_t nodes, size_t rack_nodes) {
  Racks::List list(nodes);
  for (NodeIndex node = 0; node < nodes; ++node) list[node] = {address_of(node), node / rack_nodes};
  return Racks(std::move(list));
}

}  // namespace pagelend::sim
