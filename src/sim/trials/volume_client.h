#pragma once

#include "sim/cluster/job.h"
#include "sim/trials/volume_record.h"
#include "volume/volume.h"
#include "volume/witness_client.h"

namespace pagelend::sim {

/// What outlives a node of its volume.
struct StoredVolume {
  /// Null until the volume has been created.
  std::shared_ptr<MemoryFile> file;
  VolumeRecord record;
  uint64_t generation = 1;
};

/// Opens the daemon's own Volume, or creates it, and reads every page. Then it reads, writes,
/// erases and flushes at random, several at a time. It checks every answer. Needs pages of full
/// size. It waits for the witnesses as the daemon does, and they must never call it outdated.
class VolumeClient final : public Client {
 public:
  VolumeClient(Node& node, SetOpener& opener, const EpochOptions& epochs, StoredVolume& stored);

  bool finished() const override { return failed_to_open_; }
  Time waiting_since() const override;

 private:
  struct Thread {
    explicit Thread(VolumeClient& client)
        : next(client.node_.cache.context.timers, [&client, this] { client.ask(*this); }) {}

    Time waiting_since = kNever;
    /// Until its request is answered, a read may already see this content in [first, end).
    Content content = 0;
    PageIndex first = 0;
    PageIndex end = 0;
    Timer next;
  };

  void open();
  void begin_if_allowed();
  void fail_to_open(const std::string& reason);
  void ask(Thread& thread);
  void read(Thread& thread, PageIndex index);
  void write(Thread& thread, PageIndex index);
  void changed(Thread& thread, std::error_code error);
  /// Whether the request succeeded.
  bool answered(Thread& thread, std::error_code error);

  Node& node_;
  StoredVolume& stored_;
  volume::Resources resources_;
  volume::WitnessClient witnesses_;
  std::optional<volume::Volume> volume_;
  std::deque<Thread> threads_;
  PageIndex verified_ = 0;
  bool failed_to_open_ = false;
  Lifetime lifetime_;
};

}  // namespace pagelend::sim
