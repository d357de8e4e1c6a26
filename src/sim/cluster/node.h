#pragma once

#include "core/cache.h"
#include "sim/cluster/verdict.h"
#include "sim/world/cheap_cipher.h"
#include "sim/world/host.h"
#include "store/memory_disk.h"

namespace pagelend::sim {

struct NodeOptions {
  size_t pages = 8192;
  EpochOptions epochs;
  /// For pages of full size.
  DiskModel disk = *DiskModel::named("hdd");
  bool always_borrow = true;
  CheapCipher::Audit audit = CheapCipher::Audit::nonces;
};

/// One life of a daemon: the real core and the real disk queue, on a simulated host.
struct Node {
  Node(World& world, Verdict& verdict, NodeIndex index, const NodeOptions& options);

  void broken(Promise promise, std::string_view how) { verdict.broken(promise, host.node(), how); }

  Verdict& verdict;
  Host host;
  CheapCipher cipher;
  Cache cache;
  MemoryDisk disk;
  /// Whether a fault has been injected into `disk`, which excuses errors.
  bool disk_has_failed = false;
};

/// The addresses of the first few of this many nodes, as a site would list them.
std::vector<Address> seeds_for(size_t nodes);
/// Those nodes in racks of this size, in order.
Racks racks_for(size_t nodes, size_t rack_nodes);

}  // namespace pagelend::sim
