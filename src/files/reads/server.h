#pragma once

#include "files/indexes/indexes.h"
#include "files/reads/passes.h"
#include "files/reads/peers.h"
#include "files/reads/ring.h"
#include "files/reads/staged_pages.h"

namespace pagelend::reads {

/// Answers `read` calls on indexes, for agents and for `pagelend mount`. The next daemon gets only
/// the JobPages: a reader asks it for new lanes, and opens its file again.
class Server {
 public:
  Server(EventLoop& loop, Memory& memory, pager::Indexes& indexes, pager::BlockingPool& blocking,
         pager::DescriptorBudget& descriptors, uint64_t& sent_bytes);
  Server(const Server&) = delete;
  Server& operator=(const Server&) = delete;
  ~Server();

  Peers& peers() { return peers_; }
  /// Takes job::Kind::show_seal or `show_file`, and its descriptor.
  void show(pager::Channel& channel, pager::Parcel& parcel);

 private:
  struct Opening;
  struct Stream;

  Stream& stream_of(Peer& peer, size_t lane);
  void on_ring(Peer& peer, uint64_t pending);
  void on_gone(const Peer& peer);
  /// Null unless it is that user's.
  std::shared_ptr<Opening> find(uid_t user, Handle handle) const;
  /// False if there is none, or it must wait.
  static bool take_request(Stream& stream, bool has_file);
  void look_at(Stream& stream);
  void open(Stream& stream, Fd file, Fd shown_seal);
  void judge(Stream& stream, const Opening& opening);
  void send_digests(Stream& stream, const Opening& opening);
  void start_read(Stream& stream, const std::shared_ptr<Opening>& opening);
  void ask_for_pages(const Stream& stream);
  /// Sends what has arrived, and then waits for pages, for room or for the next request.
  void go_on(Stream& stream);
  /// Call it when a read has been answered.
  void drop_last_page(const Stream& stream);
  void hurry_awaited();
  void tick();

  EventLoop& loop_;
  Memory& memory_;
  pager::Indexes& indexes_;
  pager::BlockingPool& blocking_;
  pager::DescriptorBudget& descriptors_;
  uint64_t& sent_bytes_;
  Peers peers_;
  Passes passes_;
  size_t staged_ = 0;
  size_t ring_pages_ = 0;
  uint64_t ticks_ = 0;
  Timer pages_arrived_;
  Timer hurry_;
  Timer tick_;
  std::map<Handle, std::shared_ptr<Opening>> openings_;
  /// By peer and lane.
  std::map<std::pair<const Peer*, size_t>, std::unique_ptr<Stream>> streams_;
};

}  // namespace pagelend::reads
