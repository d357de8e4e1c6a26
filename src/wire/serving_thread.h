#pragma once

#include <thread>

#include "core/lender/serving.h"
#include "wire/fetch_socket.h"
#include "wire/udp_transport.h"

namespace pagelend {

/// A thread that reads fetches from a FetchSocket, and answers them in its node's name. It shares
/// the loop's envelope, so no request is accepted twice. The loop makes and destroys it.
class ServingThread final : Serving::Outlet {
 public:
  /// Throws std::system_error.
  ServingThread(UdpTransport& transport, const FetchSocket& socket, Serving& serving);
  /// It waits for the thread, which must be over or have a socket that is shut down.
  ~ServingThread() override { dismiss(true); }
  ServingThread(const ServingThread&) = delete;
  ServingThread& operator=(const ServingThread&) = delete;

  /// It ends once a read has found nothing, or with `others_stay` after its next request.
  void dismiss(bool others_stay) { duty_ = others_stay ? Duty::none : Duty::draining; }
  bool is_dismissed() const { return duty_ != Duty::serving; }
  bool is_over() const { return is_over_; }

  struct Work {
    Duration time{};
    uint64_t requests = 0;
  };
  /// Since the last call.
  Work take_work() { return {Duration(worked_.exchange(0)), requests_.exchange(0)}; }

 private:
  enum class Duty : uint8_t { serving, draining, none };

  void run();
  void follow_settings();
  void take(const Address& from, MutableBytes packet);
  void send(const Peer& to, const Outgoing& message) override;
  void flush() override;
  void leave_to_loop(Bytes header) override;

  UdpTransport& transport_;
  const FetchSocket& socket_;
  WireCounters counters_;
  Sender sender_{socket_.fd(), counters_};
  std::optional<LinkModel> model_;
  std::optional<uint64_t> revision_;
  Serving::Clerk clerk_;
  /// Of the request that is being answered.
  LocalNetwork::Origin origin_;
  Peer asker_;
  Time now_;
  MutableBytes reply_;
  std::atomic<Duty> duty_ = Duty::serving;
  std::atomic<bool> is_over_ = false;
  std::atomic<Duration::rep> worked_ = 0;
  std::atomic<uint64_t> requests_ = 0;
  std::jthread thread_;
};

}  // namespace pagelend
