#pragma once

#include <filesystem>

#include "core/owner/page_set.h"
#include "os/event_loop.h"

namespace pagelend::swap {

/// The daemon's half of the swap device: a private set of the owner's, whose front door and backing
/// store are both in the swap server. It holds nothing that the server cannot do without.
class PageCache {
 public:
  /// Listens at `socket`, for the daemon's own user. Throws std::system_error.
  PageCache(EventLoop& loop, Memory& memory, SetOpener& owner, std::filesystem::path socket);
  PageCache(const PageCache&) = delete;
  PageCache& operator=(const PageCache&) = delete;
  ~PageCache();

  size_t lent_pages() const;

 private:
  class Session;

  void accept_server();

  EventLoop& loop_;
  Memory& memory_;
  SetOpener& owner_;
  std::filesystem::path socket_;
  Fd listener_;
  Watch watch_;
  Timer accept_again_;
  std::unique_ptr<Session> session_;
};

}  // namespace pagelend::swap
