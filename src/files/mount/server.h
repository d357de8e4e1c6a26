#pragma once

#include "files/mount/mount.h"
#include "os/fd.h"

namespace pagelend::mount {

/// Serves a mount until it has been unmounted, as two processes. One answers requests. Its child
/// stands by, and takes its place if it dies. The child also lets killed readers go, which the
/// kernel would keep for as long as their request hangs.
[[noreturn]] void serve(Fd fuse_connection, const Settings& settings, bool stands_by);

}  // namespace pagelend::mount
