#pragma once

#include "ahead/messages.h"
#include "ahead/scout/fault_sampler.h"
#include "ahead/scout/machine.h"
#include "ahead/scout/probe_trail.h"
#include "ahead/scout/sites.h"
#include "ahead/scout/split_run.h"

namespace pagelend::ahead {

/// Takes the daemon's orders, runs ahead of one thread and reports the pages that it comes to.
class Scout {
 public:
  Scout(int socket, JobMemory& job, Runner& runner, const Fd& maps, const FaultSampler& sampler,
        size_t data_bytes = kScoutDataBytes);

  /// Returns when the daemon closes the socket.
  void serve();

 private:
  /// False if the socket has closed.
  bool take_orders();
  void use_lines(const Patches& patches, const Fd& window);
  void obey(const Command& command);
  void start_split(const Command& command);
  void run_split();
  void guess(const Command& command);
  std::optional<Registers> standing_thread(const Command& command);
  std::optional<FaultSampler::Fault> stall_of(const Command& command) const;
  bool follow(const Command& command);
  void start(const Command& command);
  void explore(const Command& command);
  bool has_ended() const;
  bool job_has_device();
  bool order_waits() const;
  Sighting& seen(uint64_t page);
  void sight(Sighting sighting);
  void add_to_report(Sighting sighting);
  void send_report(bool paused = false);

  int socket_;
  JobMemory& job_;
  const Runner& runner_;
  const Fd& maps_;
  const FaultSampler& sampler_;
  Machine machine_;
  std::shared_ptr<const lines::Window> window_;
  SplitRun split_{machine_};
  /// The daemon has not heard that the run that splits has ended.
  bool splits_ = false;
  ProbeTrail trail_{machine_.probes()};
  /// How many probes make the next report worth sending.
  size_t probe_batch_ = 0;
  Sites sites_;
  /// The instruction from which the present run started, or 0 if the run is blind, and what each of
  /// its finds is worth.
  uint64_t site_ = 0;
  Duration price_{};
  Report report_;
  size_t sightings_ = 0;
  uint32_t found_ = 0;
  /// Slices in a row that have found nothing.
  int barren_ = 0;
  /// The report names a missing page.
  bool has_news_ = false;
  Time last_report_{};
  Duration work_at_last_report_{};
  Time next_look_at_maps_{};
  bool job_has_device_ = false;
  /// Pages that this run has reported, as far as a small table remembers.
  std::array<Sighting, 512> seen_{};
};

}  // namespace pagelend::ahead
