#pragma once

#include <sys/socket.h>

#include <deque>
#include <filesystem>
#include <map>

#include "admin/protocol.h"
#include "os/listener.h"

namespace pagelend {

/// Who sent a request, as the kernel vouches.
struct Caller {
  pid_t pid = 0;
  uid_t uid = 0;
  gid_t gid = 0;

  /// Root, or the daemon's own user.
  bool is_admin() const;
  /// Throws unless `is_admin`.
  void require_admin() const;
};

/// Answers requests on the node's admin socket, to which every user can connect: each handler
/// checks its caller. Runs on the loop's thread.
class AdminServer {
 public:
  static constexpr size_t kMaxRequestBytes = 256 << 10;
  static constexpr size_t kMaxRequestDepth = 16;
  static constexpr size_t kMaxConnectionsOfUser = 32;
  /// For all users but admins together.
  static constexpr size_t kMaxConnections = 256;
  /// For sending a request, and again for reading the answer.
  static constexpr Duration kClientTimeout = 5s;

  using Slices = std::deque<std::string>;

  /// Answers one request. Only the first answer counts, and one that comes after the client or the
  /// server has gone is dropped.
  class Reply {
   public:
    void ok(const Json& result = Json::object()) const { ok_in_slices({to_text(result)}); }
    /// For a long result, whose JSON has been written a slice at a time.
    void ok_in_slices(Slices result) const;
    void fail(const std::string& message) const {
      (*send_)({to_text({{"error", message}}) + '\n'});
    }

   private:
    friend class AdminServer;
    std::shared_ptr<std::function<void(Slices)>> send_;
  };

  /// An exception from a handler becomes the client's error message.
  using Handler = std::function<Json(const Json& request, const Caller& caller)>;
  using SlowHandler = std::function<void(const Json& request, const Caller& caller, Reply reply)>;

  AdminServer(EventLoop& loop, const std::filesystem::path& run_dir);
  AdminServer(const AdminServer&) = delete;
  AdminServer& operator=(const AdminServer&) = delete;

  void on(const std::string& verb, Handler handler);
  /// For a verb that is answered later.
  void on_slow(const std::string& verb, SlowHandler handler);

 private:
  struct Connection;

  void accept_client(ClientSocket socket, const Caller& caller);
  bool has_room_for(const Caller& caller) const;
  void receive(const std::shared_ptr<Connection>& connection);
  void dispatch(const std::shared_ptr<Connection>& connection);
  void transmit(Connection& connection);

  EventLoop& loop_;
  Listener listener_;
  std::map<std::string, SlowHandler> handlers_;
  std::map<int, std::shared_ptr<Connection>> connections_;
};

}  // namespace pagelend
