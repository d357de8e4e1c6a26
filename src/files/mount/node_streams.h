#pragma once

#include <filesystem>
#include <functional>
#include <mutex>
#include <vector>

#include "abi/read_client.h"
#include "core/base/types.h"
#include "os/fd.h"

namespace pagelend::mount {

/// A mount's lanes to its node's reads::Server, one for each thread that needs one at a time.
class NodeStreams {
 public:
  using Status = reads::Client::Status;

  explicit NodeStreams(std::filesystem::path run_dir) : run_dir_(std::move(run_dir)) {}

  /// Gives what `ask` gives, or `lost` while the node is away.
  Status use(const std::function<Status(reads::Client&)>& ask);
  /// For `ask`, which calls Client::opened next unless this gives false. `seal` may be negative.
  bool show(reads::Client& client, const reads::Request& request, int file, int seal) const;

 private:
  struct Shared;
  struct Stream {
    std::shared_ptr<Shared> shared;
    reads::Client client;
  };

  Stream take();
  Fd connect() const;
  /// New lanes, or none.
  std::vector<Stream> ask_for_lanes() const;

  std::filesystem::path run_dir_;
  std::mutex mutex_;
  std::vector<Stream> idle_;
  Time away_until_;
};

}  // namespace pagelend::mount
