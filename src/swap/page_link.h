#pragma once

#include <deque>

#include "core/memory/memory.h"
#include "os/event_loop.h"

namespace pagelend::swap {

/// In the node's run_dir, for root alone. Its name changes with the format of PageMessage, since
/// the swap server outlives upgrades of the daemon.
inline constexpr const char* kPageSocket = "swap-pages-1.sock";

/// The calls of PrivateSet, from the swap server to the daemon, and those of Backing, back.
struct PageMessage {
  enum class Kind : uint8_t {
    /// `number` pages from `index` are on the server's disk. A single one may bring its bytes.
    stored,
    forget,
    /// `number` is a ticket, and `detail` an Urgency.
    fetch,
    /// Answers a fetch. `detail` is an Outcome.
    fetched,
    /// One page of the disk read whose ticket is `number`.
    read_page,
    /// Starts that read. `detail` says whether it is urgent.
    read,
    /// One page of that read, in order. It brings no bytes if it is damaged.
    page_read,
    /// The daemon sends it back.
    ping,
  };

  Kind kind = Kind::ping;
  uint8_t detail = 0;
  /// Set by PageLink: the page's bytes follow.
  uint16_t has_page = 0;
  PageIndex index = 0;
  uint64_t number = 0;
};

/// One end of the ordered stream between the swap server and the daemon. It never blocks, and sends
/// the messages of one batch of events together.
class PageLink {
 public:
  /// `page` is empty or lasts for the call. The handler must not destroy the link.
  using Received = std::function<void(const PageMessage& message, Bytes page)>;

  /// `closed` is called from the loop when the other end has gone, and may destroy the link.
  PageLink(EventLoop& loop, Fd socket, Received received, std::function<void()> closed);

  void send(PageMessage message, Frame page = {});
  /// The messages that the socket has had no room for.
  size_t unsent() const { return unsent_.size(); }
  /// Sends those without their pages, whose memory is then free.
  void drop_unsent_pages();

 private:
  struct Unsent {
    PageMessage message;
    Frame page;
  };

  void receive();
  void flush();
  void close();

  Fd socket_;
  Received received_;
  std::function<void()> closed_;
  std::deque<Unsent> unsent_;
  /// Of the first unsent message.
  size_t sent_bytes_ = 0;
  std::vector<std::byte> inbox_;
  size_t inbox_bytes_ = 0;
  Timer flush_;
  Watch watch_;
};

}  // namespace pagelend::swap
