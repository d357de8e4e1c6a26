#pragma once

#include <list>

#include "sim/cluster/job.h"
#include "sim/trials/deadline_checker.h"
#include "sim/trials/volume_client.h"

namespace pagelend::sim {

/// A node of a trial through all its lives, with the clients that run on it.
class Machine {
 public:
  Machine(World& world, Verdict& verdict, NodeIndex index, NodeOptions options);
  ~Machine() { kill(); }

  /// Gives it a volume, which a client uses in each life from the next on.
  void add_volume(PageIndex pages) {
    volume_ = {nullptr, VolumeRecord(pages), volume_ ? volume_->generation + 1 : 1};
  }

  void start();
  void kill();
  /// These need it dead.
  void lose_power();
  void wipe();

  /// Null while it is dead.
  Node* node() { return life_ ? &life_->node : nullptr; }
  bool running() { return life_ && !life_->node.host.paused(); }

  /// These need it running. A job behaves at random. It maps one of a few sealed files, or else has
  /// a heap or a private file of this many pages.
  void start_job(PageIndex pages, bool sealed);
  Job& start_job(std::unique_ptr<Region> region, const Behaviour& behaviour);
  void end_a_client();
  void end_all_clients();
  /// Clears finished clients away, and checks the node's ledger.
  void look_after();

  size_t clients() const { return life_->clients.size(); }
  size_t private_pages_hosted() const;
  /// Whether a client has been waiting ever since that time on the node's clock.
  bool stalled_since(Time time) const;

 private:
  struct LedgerCheck final : Memory::Watcher {
    explicit LedgerCheck(Machine& checked)
        : Watcher(checked.node()->cache.memory), machine(checked) {}
    void demand_grew() override {
      if (machine.life_) machine.check_ledger();
    }

    Machine& machine;
  };
  struct Life {
    Life(World& world, Verdict& verdict, NodeIndex index, const NodeOptions& options)
        : node(world, verdict, index, options) {}

    Node node;
    std::optional<LedgerCheck> ledger_check;
    DeadlineChecker opener{node};
    volume::Witness witness{node.cache.context.router};
    std::list<std::unique_ptr<Client>> clients;
  };

  void check_ledger();
  void count_probes();

  World& world_;
  Verdict& verdict_;
  NodeIndex index_;
  NodeOptions options_;
  std::optional<StoredVolume> volume_;
  std::unique_ptr<Life> life_;
};

}  // namespace pagelend::sim
