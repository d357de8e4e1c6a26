#include "os/fuse_connection.h"

#include <sys/uio.h>

#include <array>

namespace pagelend {

bool FuseConnection::reply(uint64_t id, int error, Bytes body) const {
  fuse_out_header header{static_cast<uint32_t>(sizeof header + body.size()), -error, id};
  const std::array<iovec, 2> parts{
      {{&header, sizeof header}, {const_cast<std::byte*>(body.data()), body.size()}}};
  return writev(fd(), parts.data(), parts.size()) >= 0;
}

// A notice is a reply to no request, with its code in place of the error.
void FuseConnection::drop_cache(uint64_t node) const {
  const fuse_notify_inval_inode_out all{.ino = node};
  reply(0, -FUSE_NOTIFY_INVAL_INODE, std::as_bytes(std::span(&all, 1)));
}

void FuseConnection::extend(uint64_t node, uint64_t bytes) const {
  const fuse_notify_store_out nothing{.nodeid = node, .offset = bytes};
  reply(0, -FUSE_NOTIFY_STORE, std::as_bytes(std::span(&nothing, 1)));
}

}  // namespace pagelend
