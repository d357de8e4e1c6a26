#pragma once

#include <linux/fuse.h>

#include <cstring>

#include "core/base/types.h"
#include "os/fd.h"

namespace pagelend {

/// A request of the kernel's, in the buffer that it was read into.
class FuseRequest {
 public:
  explicit FuseRequest(Bytes bytes) : rest_(bytes), header_(take<fuse_in_header>()) {}

  const fuse_in_header& header() const { return header_; }
  Bytes rest() const { return rest_; }
  template <class Struct>
  Struct take() {
    Struct value{};
    std::memcpy(&value, rest_.data(), sizeof value);
    rest_ = rest_.subspan(sizeof value);
    return value;
  }

 private:
  Bytes rest_;
  fuse_in_header header_;
};

/// A descriptor of /dev/fuse. Any thread may use it.
class FuseConnection {
 public:
  explicit FuseConnection(Fd device) : device_(std::move(device)) {}

  int fd() const { return device_.get(); }

  /// These fail only if the kernel has given the request up.
  bool reply(uint64_t id, int error, Bytes body = {}) const;
  template <class Struct>
  bool reply_with(uint64_t id, const Struct& body) const {
    return reply(id, 0, std::as_bytes(std::span(&body, 1)));
  }

  /// Takes an inode's cached pages away, also from its mappings. It waits for reads of them.
  void drop_cache(uint64_t node) const;
  /// Tells the kernel that the file has at least that size, and empties its cache. Nobody may be
  /// reading through that.
  void extend(uint64_t node, uint64_t bytes) const;

 private:
  Fd device_;
};

}  // namespace pagelend
