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

// Only a store of some byte moves the size. It must reach no old page, which a pipe may still hold.
void FuseConnection::extend(uint64_t node, uint64_t bytes) const {
  if (bytes == 0) return;
  const fuse_notify_store_out last{.nodeid = node, .offset = bytes - 1, .size = 1};
  std::array<std::byte, sizeof last + 1> notice{};
  std::memcpy(notice.data(), &last, sizeof last);
  drop_cache(node);
  reply(0, -FUSE_NOTIFY_STORE, notice);
  drop_cache(node);
}

}  // namespace pagelend
