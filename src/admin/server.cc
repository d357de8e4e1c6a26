#include "admin/server.h"

#include <algorithm>
#include <optional>

namespace pagelend {
namespace {

Json parse_request(const std::string& text) {
  const auto check = [](int depth, Json::parse_event_t, Json& value) {
    // Reading one as an integer is undefined if it does not fit, and no request has any.
    if (value.is_number_float()) throw std::runtime_error("numbers must be whole, and fit 64 bits");
    if (std::cmp_greater(depth, AdminServer::kMaxRequestDepth)) {
      throw std::runtime_error("the request is nested too deeply");
    }
    return true;
  };
  return Json::parse(text, check);
}

}  // namespace

bool Caller::is_admin() const { return uid == 0 || uid == geteuid(); }

void Caller::require_admin() const {
  if (!is_admin()) throw std::runtime_error("only root or the node's own user may do that");
}

void AdminServer::Reply::ok_in_slices(Slices result) const {
  result.front().insert(0, R"({"result":)");
  result.back() += "}\n";
  (*send_)(std::move(result));
}

struct AdminServer::Connection {
  enum class State : uint8_t { receiving, handling, transmitting };

  Connection(ClientSocket client, const Caller& who) : socket(std::move(client)), caller(who) {}

  ClientSocket socket;
  Caller caller;
  State state = State::receiving;
  /// The request so far.
  std::string text;
  Slices unsent;
  std::optional<Watch> watch;
  std::optional<Timer> timeout;
};

AdminServer::AdminServer(EventLoop& loop, const std::filesystem::path& run_dir)
    : loop_(loop),
      listener_(loop, run_dir / kAdminSocket, SOCK_STREAM,
                {.accepted =
                     [this](ClientSocket socket, const ucred& peer) {
                       accept_client(std::move(socket), {peer.pid, peer.uid, peer.gid});
                     },
                 .has_clients = [this] { return !connections_.empty(); }}) {}

void AdminServer::on(const std::string& verb, Handler handler) {
  on_slow(verb, [handler = std::move(handler)](const Json& request, const Caller& caller,
                                               const Reply& reply) {
    reply.ok(handler(request, caller));
  });
}

void AdminServer::on_slow(const std::string& verb, SlowHandler handler) {
  handlers_[verb] = std::move(handler);
}

bool AdminServer::has_room_for(const Caller& caller) const {
  if (caller.is_admin()) return true;
  const size_t of_user = std::ranges::count_if(
      connections_, [&](const auto& entry) { return entry.second->caller.uid == caller.uid; });
  return of_user < kMaxConnectionsOfUser && connections_.size() < kMaxConnections;
}

void AdminServer::accept_client(ClientSocket socket, const Caller& caller) {
  const int fd = socket.get();
  if (!has_room_for(caller)) {
    const std::string refusal = to_text({{"error", "too many requests at once: try again"}});
    send(fd, refusal.data(), refusal.size(), MSG_NOSIGNAL);
    return;
  }
  const auto connection = connections_[fd] =
      std::make_shared<Connection>(std::move(socket), caller);
  // Hanging up on itself wakes the watch, which is where a connection ends.
  connection->timeout.emplace(loop_.timers(), [fd] { shutdown(fd, SHUT_RDWR); });
  connection->timeout->start_in(kClientTimeout);
  connection->watch.emplace(loop_, fd, EPOLLIN, [this, fd](uint32_t events) {
    const auto ready = connections_.at(fd);
    if ((events & (EPOLLHUP | EPOLLERR)) != 0) {
      connections_.erase(fd);
    } else if (ready->state == Connection::State::receiving) {
      receive(ready);
    } else {
      transmit(*ready);
    }
  });
}

void AdminServer::receive(const std::shared_ptr<Connection>& connection) {
  std::array<char, 16384> buffer{};
  const ssize_t size = connection->socket.receive(std::as_writable_bytes(std::span(buffer)));
  if (size < 0) {
    if (errno != EAGAIN) connections_.erase(connection->socket.get());
    return;
  }
  const std::string_view part(buffer.data(), size);
  connection->text += part;
  if (part.empty() || part.find('\n') != std::string_view::npos ||
      connection->text.size() > kMaxRequestBytes) {
    dispatch(connection);
  }
}

void AdminServer::dispatch(const std::shared_ptr<Connection>& connection) {
  connection->state = Connection::State::handling;
  connection->watch->set_events(0);
  connection->timeout->cancel();
  const std::string text = std::exchange(connection->text, {});

  Reply reply;
  reply.send_ = std::make_shared<std::function<void(Slices)>>(
      [weak = std::weak_ptr(connection)](Slices answer) {
        const auto waiting = weak.lock();
        if (!waiting || waiting->state != Connection::State::handling) return;
        waiting->state = Connection::State::transmitting;
        waiting->unsent = std::move(answer);
        waiting->watch->set_events(EPOLLOUT);
        waiting->timeout->start_in(kClientTimeout);
      });
  try {
    if (text.size() > kMaxRequestBytes) throw std::runtime_error("the request is too long");
    const Json request = parse_request(text);
    const auto handler = handlers_.find(request.at("verb").get<std::string>());
    if (handler == handlers_.end()) {
      throw std::runtime_error("this node does not know the request " + to_text(request["verb"]));
    }
    handler->second(request, connection->caller, reply);
  } catch (const Json::exception& error) {
    reply.fail(std::string("malformed request: ") + error.what());
  } catch (const std::exception& error) {
    reply.fail(error.what());
  }
}

void AdminServer::transmit(Connection& connection) {
  const int fd = connection.socket.get();
  std::string& slice = connection.unsent.front();
  const ssize_t sent = send(fd, slice.data(), slice.size(), MSG_NOSIGNAL);
  if (sent < 0 && errno == EAGAIN) return;
  if (sent > 0) slice.erase(0, sent);
  if (slice.empty()) connection.unsent.pop_front();
  if (sent < 0 || connection.unsent.empty()) connections_.erase(fd);
}

}  // namespace pagelend
