#pragma once

#include <csignal>

#include "admin/unix_socket.h"
#include "fuzz/surroundings.h"
#include "node/controls.h"
#include "node/node.h"
#include "wire/key_file.h"

namespace pagelend::fuzz {

/// The smallest whole node, alone on loopback. It runs while its loop is turned.
struct LiveNode {
  LiveNode() { (void)std::signal(SIGPIPE, SIG_IGN); }

  Config configure() {
    WireCounters counters;
    const Address unused = UdpSocket(loop, kAnyLoopbackPort, counters, {}).address();
    generate_key_file(run_dir.path() / "key");
    return {.hosts = {{"fuzz", unused}},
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
  Node node{loop, configure()};
  Controls controls{node};
};

}  // namespace pagelend::fuzz
