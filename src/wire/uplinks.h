#pragma once

#include <filesystem>
#include <optional>

#include "core/epochs/racks.h"

namespace pagelend {

/// The uplinks of a local cluster's racks. A file that all its nodes map says until when each is
/// busy, each way.
class Uplinks {
 public:
  /// The racks are numbered from 0 to below `count`. Throws if the file cannot be mapped.
  Uplinks(const std::filesystem::path& file, Racks racks, size_t count, double gbps);
  Uplinks(const Uplinks&) = delete;
  Uplinks& operator=(const Uplinks&) = delete;
  ~Uplinks();

  /// When a datagram is through the uplinks on its way, if any. Nothing if it meets a full queue.
  std::optional<Time> cross(const Address& from, const Address& to, size_t bytes, Time now);

 private:
  Racks racks_;
  double gbps_;
  std::span<Time> busy_until_;
};

}  // namespace pagelend
