#pragma once

#include <csignal>
#include <list>

#include "config/node_lock.h"
#include "fuzz/surroundings.h"
#include "node/controls.h"
#include "node/node.h"
#include "os/unix_socket.h"
#include "wire/key_file.h"

namespace pagelend::fuzz {

/// The smallest whole node, on loopback. It runs while its loop is turned.
struct LiveNode {
  /// It is the first of `nodes`, and the others are not running.
  explicit LiveNode(size_t nodes = 1) : node(loop, configure(nodes)) {
    (void)std::signal(SIGPIPE, SIG_IGN);
  }

  Config configure(size_t nodes) {
    WireCounters counters;
    std::list<UdpSocket> unused;
    std::vector<Host> hosts(nodes, {"fuzz"});
    for (Host& host : hosts) {
      host.address = unused.emplace_back(loop, kAnyLoopbackPort, counters, nullptr).address();
    }
    generate_key_file(run_dir.path() / "key");
    write_file(run_dir.path() / kLockFile, {});
    return {.hosts = hosts,
            .memory_bytes = kMinMemoryBytes,
            .epoch = 500ms,
            .run_dir = run_dir.path(),
            .store_dir = store_dir.path(),
            .key_file = run_dir.path() / "key",
            .injected = Injected{0us, Injected::Disk::none}};
  }

  Folder run_dir;
  Folder store_dir{"/dev/shm"};
  EventLoop loop;
  Node node;
  swap::NodeShare swap_share{loop, node.cache, node.disk, node.admin, node.config.run_dir};
  Controls controls{node, swap_share};
};

}  // namespace pagelend::fuzz
