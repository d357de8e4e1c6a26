#pragma once

#include <sys/socket.h>

#include <atomic>
#include <memory>

#include "core/base/types.h"
#include "os/fd.h"
#include "os/workers.h"

namespace pagelend {

/// Closes clients' sockets on other threads. One thread calls all members.
class Closer {
 public:
  explicit Closer(Timers& timers) : workers_(timers, kThreads, kUsersFilesThread) {}

  void close(Fd socket);
  /// So many are waiting that no more clients should be let in.
  bool is_behind() const { return waiting_ >= kMaxWaiting; }

 private:
  static constexpr size_t kMaxWaiting = 64;
  static constexpr size_t kThreads = 4;

  std::atomic<size_t> waiting_ = 0;
  Workers workers_;
};

/// The daemon's end of a user's connection, which does not block. A client can send any descriptor,
/// and the thread that drops the last reference may wait for a lingering socket or free a huge
/// file. The kernel drops those that a read has no room for, and those still queued at the close.
/// Neither happens on this socket's thread.
class ClientSocket {
 public:
  ClientSocket(Fd socket, std::shared_ptr<Closer> closer);
  ClientSocket(ClientSocket&&) = default;
  ClientSocket& operator=(ClientSocket&&) = delete;
  ~ClientSocket();

  int get() const { return socket_.get(); }

  /// Like recvmsg. A message with more descriptors than `header` has room for stays unread, and is
  /// the error ETOOMANYREFS. `header` may then hold some of them all the same.
  ssize_t receive(msghdr& header);
  /// The same with room for none.
  ssize_t receive(MutableBytes bytes);

 private:
  Fd socket_;
  std::shared_ptr<Closer> closer_;
};

}  // namespace pagelend
