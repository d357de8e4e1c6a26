#pragma once

#include <filesystem>
#include <functional>
#include <mutex>
#include <vector>

#include "core/base/types.h"
#include "files/reads/client.h"
#include "os/fd.h"

namespace pagelend::mount {

/// A mount's streams to its node's reads::Server, one for each thread that needs one at a time.
class NodeStreams {
 public:
  using Status = reads::Client::Status;

  explicit NodeStreams(std::filesystem::path run_dir) : run_dir_(std::move(run_dir)) {}

  /// Gives what `ask` gives, or `lost` while the node is away.
  Status use(const std::function<Status(reads::Client&)>& ask);

 private:
  struct Stream {
    Fd socket;
    reads::Client client;
  };

  Stream take();
  Fd connect() const;

  std::filesystem::path run_dir_;
  std::mutex mutex_;
  std::vector<Stream> idle_;
  Time away_until_;
};

}  // namespace pagelend::mount
