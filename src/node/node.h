#pragma once

#include "admin/server.h"
#include "config/config.h"
#include "core/cache.h"
#include "jobs/pager.h"
#include "os/event_loop.h"
#include "os/footprint.h"
#include "seal/sealed_files.h"
#include "store/file_disk.h"
#include "volume/nbd/volumes.h"
#include "wire/private_cipher.h"
#include "wire/serving_threads.h"
#include "wire/udp_transport.h"

namespace pagelend {

/// The daemon's parts, wired together. Each may use those above it. The logic lives in the parts.
struct Node {
  /// Throws if a socket, the key or the backing store cannot be had. `earlier` is what the last
  /// daemon has left, if its jobs are to be taken over.
  Node(EventLoop& event_loop, Config node_config, const kept::Estate* earlier = nullptr);

  EventLoop& loop;
  /// Only hosts' addresses change, from none to one.
  Config config;
  Footprint footprint{loop.timers()};
  UdpTransport transport;
  Router router;
  Random random;
  Context context;
  PrivateCipher cipher;
  Cache cache;
  ServingThreads serving{loop.timers(),  transport,
                         cache.lender,   cache.memory,
                         cache.resident, {.fixed = config.injected ? config.injected->workers : 0}};
  FileDisk disk;
  SealedFiles seals;
  AdminServer admin;
  Volumes volumes;
  Pager pager;
};

}  // namespace pagelend
