#pragma once

#include "admin/server.h"
#include "config/config.h"
#include "volume/nbd/catalog.h"
#include "volume/nbd/server.h"

namespace pagelend {

/// A node's durable volumes: their files, the NBD socket, and the admin verbs that begin with
/// `volume_`. It is also the witness of other nodes' volumes. Destroy it before all it was given.
class Volumes {
 public:
  /// Throws std::system_error.
  Volumes(EventLoop& loop, Cache& cache, FileDisk& disk, AdminServer& admin, const Config& config);

  /// The configured nodes, of which some are witnesses.
  void set_seeds(const std::vector<Address>& seeds) { catalog_.set_seeds(seeds); }

  /// Answers and disconnects all clients, and saves every write that was answered. Calls `done`
  /// later, once that has succeeded or failed, or after kMaxShutDown.
  void shut_down(std::function<void()> done);

 private:
  static constexpr Duration kMaxShutDown = 10s;
  /// The rest of that time is for leaving what is still unsaved in the store.
  static constexpr Duration kMaxSaving = 7s;

  void leave();
  void keep(const volume::Witness::Key& key, std::optional<volume::Witness::Word> word);
  void keep_pledge(uint64_t volume, std::optional<volume::Pledge> pledge);
  void create(bool strict, const Json& request, const Caller& caller,
              const AdminServer::Reply& reply);
  void remove(const Json& request, const Caller& caller, const AdminServer::Reply& reply);
  void accept_loss(const Json& request, const Caller& caller, const AdminServer::Reply& reply);
  void replace_witnesses(const Json& request, const Caller& caller,
                         const AdminServer::Reply& reply);
  Json describe(const std::string& name, uid_t user) const;

  Timers& timers_;
  std::filesystem::path socket_;
  nbd::RecordFile witnessed_;
  volume::Witness witness_;
  /// A disk that has moved to another address is not the witness that volumes name there.
  Address address_;
  nbd::RecordFile pledges_;
  volume::StrictWitness strict_witness_;
  nbd::Catalog catalog_;
  nbd::Server server_;
  std::function<void()> done_;
  Time saving_until_{};
  Timer leave_;
  Timer finish_;
};

}  // namespace pagelend
