#pragma once

#include "files/indexes/pinned_indexes.h"
#include "heap/link/channel.h"

namespace pagelend::pager {

/// Serves `pagelend preload`, one file for each connection. The load ends with its connection.
class Preloads {
 public:
  Preloads(Cache& cache, FileDisk& disk, BlockingPool& blocking, Indexes& indexes,
           const SealOpener& seals);

  /// `first` is the connection's first message, which is a job::Kind::preload.
  void add(std::unique_ptr<Channel> channel, Parcel& first);
  bool has_clients() const { return !clients_.empty(); }

 private:
  struct Client {
    std::unique_ptr<Channel> channel;
    std::shared_ptr<Fd> seal;
    bool has_asked = false;
    bool pins = false;
    /// That of its request.
    std::string text;
    std::shared_ptr<Index> index;
    std::unique_ptr<Preload> preload;
  };

  void on_message(uint64_t id, Parcel* parcel);
  void opened(uint64_t id, std::shared_ptr<Index> index, const std::string& why_not);
  void unpin(uint64_t id, const std::string& path);
  void refuse(uint64_t id, std::string_view reason);
  void report();
  void finish(uint64_t id);
  void accept(uint64_t id);

  Timers& timers_;
  BlockingPool& blocking_;
  Indexes& indexes_;
  const SealOpener& seals_;
  PinnedIndexes pinned_;
  std::map<uint64_t, Client> clients_;
  uint64_t last_id_ = 0;
  Timer report_;
  Lifetime lifetime_;
};

}  // namespace pagelend::pager
