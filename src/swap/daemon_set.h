#pragma once

#include <filesystem>
#include <map>

#include "core/base/lifetime.h"
#include "core/base/sparse_array.h"
#include "core/owner/backing.h"
#include "core/owner/page_set.h"
#include "os/workers.h"
#include "swap/page_link.h"

namespace pagelend::swap {

/// The swap server's handle on a set that the daemon's owner keeps. The daemon is only a cache:
/// while it is silent, dead or wrong, pages come straight from the backing store, and a new daemon
/// is told of all of them.
class DaemonSet : public PrivateSet {
 public:
  /// A busy link is pinged after this long, and silent after as long again: within a fault's 50 ms.
  static constexpr Duration kCheckInterval = 20ms;

  DaemonSet(EventLoop& loop, Memory& memory, Backing& backing, std::filesystem::path socket,
            Duration check_interval = kCheckInterval);

  void fetch(PageIndex index, Urgency urgency, FetchDone done) override;
  void hurry(PageIndex /*index*/) override {}
  bool wants_bytes(PageIndex /*index*/) override { return false; }
  /// A page's first eviction must bring its bytes, and later ones do nothing.
  void evicted(PageIndex index, Frame frame, Age age) override;
  /// Every page comes to exist by `evicted`.
  void on_disk(PageIndex first, PageIndex count) override;
  void forget(PageIndex index) override;

 private:
  struct Fetch {
    uint64_t ticket = 0;
    Urgency urgency = Urgency::fault;
    bool at_daemon = false;
    FetchDone done;
  };
  using Fetches = std::multimap<PageIndex, Fetch>;

  bool daemon_answers() const { return link_ && !silent_; }
  void connect_again();
  void use(Fd socket);
  void disconnect();
  void send(const PageMessage& message, Frame page = {});
  void receive(const PageMessage& message, Bytes page);
  void check_daemon();
  void take_fetches_back();
  void read_disk(PageIndex index, uint64_t ticket);
  void read_for_daemon(uint64_t ticket, bool urgent);
  Fetches::iterator find(PageIndex index, uint64_t ticket);
  void answer(Fetches::iterator fetch, const Fetched& fetched);

  EventLoop& loop_;
  Memory& memory_;
  Backing& backing_;
  std::filesystem::path socket_;
  Duration check_interval_;
  /// Zero for a page that does not exist.
  SparseArray<uint32_t> checksums_;
  PageIndex end_ = 0;
  Fetches fetches_;
  uint64_t last_ticket_ = 0;

  std::optional<PageLink> link_;
  /// Disk reads for an earlier daemon must not reach this one.
  std::optional<Lifetime> link_lifetime_;
  std::vector<PageRead> daemons_read_;
  bool pinged_ = false;
  bool silent_ = false;
  Timer check_daemon_;
  Timer connect_;
  Lifetime lifetime_;
  Workers connector_{loop_.timers(), 1};
};

}  // namespace pagelend::swap
