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

}  // namespace pagelend
