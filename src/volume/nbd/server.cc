#include "volume/nbd/server.h"

#include <poll.h>

namespace pagelend::nbd {
namespace {

/// After this many pages or requests of one client, the loop serves the others.
constexpr size_t kMaxStepsInTurn = 96;
constexpr size_t kLongStep = 32;
constexpr uint64_t kStillThere = UINT64_MAX;

}  // namespace

class Server::Connection {
 public:
  Connection(Server& server, ClientSocket socket, uid_t user)
      : server_(server),
        user_(user),
        work_(server.loop_.timers(), [this] { work(); }),
        stream_(server.loop_, std::move(socket),
                [this] {
                  server_.loop_.polling().faulted(server_.loop_.timers().now());
                  if (session_ && stream_.hung_up()) depart();
                  work_.soon();
                }),
        handshake_(stream_, server.exports_, user, waker()) {
    work_.soon();
  }

  uid_t user() const { return user_; }
  bool uses(const volume::Volume& volume) const {
    return handshake_.agreed() != nullptr && handshake_.agreed()->volume.get() == &volume;
  }
  bool abandoned() const { return stream_.abandoned(); }
  bool hung_up() const { return stream_.hung_up(); }
  bool has_session() const { return session_.has_value(); }
  void stop() {
    session_->stop();
    work_.soon();
  }

 private:
  std::function<void()> waker() {
    return [this] { work_.soon(); };
  }

  bool step() {
    if (!session_ && handshake_.agreed() != nullptr) {
      session_.emplace(stream_, *handshake_.agreed(), server_.window_, waker(),
                       [this] { return is_turn(); });
    }
    return session_ ? session_->step() : handshake_.step();
  }

  // What a client has sent before it closed its socket must not land on what others send later.
  // Those may know of its death before the loop does.
  bool is_turn() {
    if (std::exchange(looked_at_, stream_.receipts()) != stream_.receipts()) {
      notice_departures();
    } else if (!is_behind_) {
      return true;
    }
    is_behind_ = std::ranges::any_of(server_.connections_, [this](const Connection& each) {
      return each.departure_ < departure_ && each.uses(session_->volume()) &&
             each.session_->may_write();
    });
    return !is_behind_;
  }

  void notice_departures() {
    std::vector<Connection*> present;
    std::vector<pollfd> sockets;
    for (Connection& each : server_.connections_) {
      if (each.departure_ != kStillThere || !each.session_ || !each.uses(session_->volume()))
        continue;
      present.push_back(&each);
      sockets.push_back({.fd = each.stream_.fd()});
    }
    if (present.size() < 2 || poll(sockets.data(), sockets.size(), 0) <= 0) return;
    for (size_t i = 0; i < present.size(); ++i) {
      if (sockets[i].revents != 0) present[i]->depart();
    }
  }

  void depart() {
    if (departure_ != kStillThere) return;
    departure_ = ++server_.departures_;
    session_->skip_reads();
  }

  // Sending frees the window, so it may allow further steps.
  void work() {
    size_t steps = 0;
    for (bool sent = true; sent && steps < kMaxStepsInTurn;) {
      while (steps < kMaxStepsInTurn && step())
        steps += session_ && session_->took_long() ? kLongStep : 1;
      const size_t queued = stream_.queued_pieces();
      stream_.transmit();
      sent = stream_.queued_pieces() < queued;
    }
    steps >= kMaxStepsInTurn ? work_.next_turn() : work_.cancel();
    if (departure_ != kStillThere && !session_->may_write()) {
      for (Connection& each : server_.connections_) {
        if (each.is_behind_) each.work_.soon();
      }
    }
    const bool ended = session_ ? session_->ended() : handshake_.ended() || stream_.exhausted();
    if (ended && stream_.queued_pieces() == 0) {
      server_.connections_.remove_if([this](const Connection& each) { return &each == this; });
    }
  }

  Server& server_;
  uid_t user_;
  Timer work_;
  Stream stream_;
  Handshake handshake_;
  std::optional<Session> session_;
  /// Its place among those whose clients were seen to have gone.
  uint64_t departure_ = kStillThere;
  uint64_t looked_at_ = 0;
  /// It waits for one of those.
  bool is_behind_ = false;
};

// A connection can always hold one chunk, so their number is bounded by memory too.
Server::Server(EventLoop& loop, const Memory& memory, Exports& exports,
               std::filesystem::path socket)
    : loop_(loop),
      exports_(exports),
      max_connections_(std::min<size_t>(memory.limit() / 4 / Session::kChunkPages, 1024)),
      window_{.limit = memory.limit() / 16},
      listener_(
          loop, std::move(socket), SOCK_STREAM,
          {.accepted = [this](ClientSocket client,
                              const ucred& peer) { accept_client(std::move(client), peer.uid); },
           .has_clients = [this] { return !connections_.empty(); }}) {}

Server::~Server() = default;

// What a client leaves behind may wait without limit, so there is as much room again for that.
void Server::accept_client(ClientSocket socket, uid_t user) {
  const auto has_room = [this](size_t most, const auto& counts) {
    size_t all = 0;
    size_t present = 0;
    for (const Connection& each : connections_) {
      all += counts(each) ? 1 : 0;
      present += counts(each) && !each.hung_up() ? 1 : 0;
    }
    return present < most && all < 2 * most;
  };
  if (has_room(max_connections_, [](const Connection&) { return true; }) &&
      has_room(kMaxConnectionsOfUser,
               [user](const Connection& each) { return each.user() == user; }))
    connections_.emplace_back(*this, std::move(socket), user);
}

size_t Server::clients_of(const volume::Volume& volume) const {
  return static_cast<size_t>(std::ranges::count_if(connections_, [&](const Connection& each) {
    return each.uses(volume) && !each.abandoned();
  }));
}

void Server::stop() {
  max_connections_ = 0;
  connections_.remove_if([](const Connection& each) { return !each.has_session(); });
  for (Connection& each : connections_) each.stop();
}

void Server::disconnect_all() { connections_.clear(); }

void Server::disconnect_from(const volume::Volume& volume) {
  connections_.remove_if([&](const Connection& each) { return each.uses(volume); });
}

}  // namespace pagelend::nbd
