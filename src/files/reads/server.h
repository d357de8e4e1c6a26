#pragma once

#include "admin/client_socket.h"
#include "files/indexes/indexes.h"
#include "files/reads/passes.h"
#include "files/reads/staged_pages.h"

namespace pagelend::reads {

/// Answers `read` calls on indexes, for agents and for `pagelend mount`. The next daemon gets
/// nothing of it: a reader whose stream has ended opens its file again.
class Server {
 public:
  Server(EventLoop& loop, Memory& memory, pager::Indexes& indexes, pager::BlockingPool& blocking,
         pager::DescriptorBudget& descriptors, uint64_t& sent_bytes, const kept::Estate* earlier);
  Server(const Server&) = delete;
  Server& operator=(const Server&) = delete;
  ~Server();

  /// Gives the reader's end of a new stream, or nothing if the user may have no more.
  Fd add_stream(pager::Reader reader, const std::function<ClientSocket(Fd)>& adopt);
  bool has_streams() const { return !streams_.empty(); }

 private:
  struct Opening;
  struct Stream;

  void on_ready(Stream& stream, uint32_t events);
  /// False if the stream has ended.
  bool take_request(Stream& stream);
  void end(const Stream& stream);
  void open(Stream& stream, Fd file, const Request& request);
  void judge(Stream& stream, const Opening& opening);
  void send_digests(Stream& stream, const Opening& opening, uint64_t group);
  void start_read(Stream& stream, const Request& request);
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
  Passes passes_;
  size_t staged_ = 0;
  uint64_t ticks_ = 0;
  Timer pages_arrived_;
  Timer hurry_;
  Timer tick_;
  std::map<Handle, std::shared_ptr<Opening>> openings_;
  std::vector<std::unique_ptr<Stream>> streams_;
};

}  // namespace pagelend::reads
