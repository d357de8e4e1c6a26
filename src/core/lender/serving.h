#pragma once

#include "core/base/router.h"
#include "core/lender/line_server.h"

namespace pagelend {

/// Lets other threads answer fetches of a lender's hosted pages. They only read. The loop says
/// which sets they may serve, gets each request that they cannot answer, and hears later of what
/// they have served. All methods are the loop's, and each thread has a Clerk.
class Serving {
 public:
  /// What has been served of one set.
  struct Uses {
    /// Some of the nodes that have asked.
    std::vector<Peer> users;
    std::vector<PageIndex> pages;
    /// As in LineServer::Answer.
    std::vector<PageIndex> sampled;
  };
  struct Report {
    std::unordered_map<SetId, Uses, Hash> sets;
    /// These two count what `sets` had no room for, too.
    uint64_t pages = 0;
    uint64_t line_requests = 0;
  };

  /// One thread's way out. `send` only makes a datagram, since the pages are locked meanwhile.
  class Outlet : public Transport {
   public:
    /// Sends it. This follows each `send`.
    virtual void flush() = 0;
    /// The loop is to get this message in place of the one that is being answered.
    virtual void leave_to_loop(Bytes header) = 0;
  };

  class Clerk {
   public:
    Clerk(Serving& serving, Outlet& outlet);
    Clerk(const Clerk&) = delete;
    Clerk& operator=(const Clerk&) = delete;

    /// For any authenticated message.
    void answer(const Peer& from, Bytes header);

   private:
    void answer(const Peer& from, const FetchPages& fetch);
    void answer(const Peer& from, const FetchLines& fetch);
    template <class Message>
    void leave_to_loop(const Message& message);

    Serving& serving_;
    Outlet& outlet_;
    Router router_{outlet_};
    LineServer lines_;
    FetchedPages reply_;
    std::vector<PageIndex> served_;
  };

  explicit Serving(const HostedPages& pages) : pages_(pages) {}

  /// While it is closed, clerks leave everything to the loop.
  void set_open(bool is_open);
  /// The loop is answering a fetch of this set. Clerks may from now on: for the address of its
  /// owner, or for all if it has none.
  void permit(const SetId& set, const Peer* owner);
  /// As in FetchedPages.
  void set_room(uint32_t room) { room_ = room; }
  /// Of all since the last call.
  Report take_report();

  /// Hears of each `permit`.
  std::function<void()> asked = [] {};

 private:
  /// Call it while the pages are locked.
  bool is_permitted(const SetId& set, const Peer& user) const;
  void note(const SetId& set, const Peer& user, std::span<const PageIndex> pages, bool are_lines);

  const HostedPages& pages_;
  bool is_open_ = false;
  /// They change only while readers of the pages are kept out.
  std::unordered_map<SetId, std::optional<Address>, Hash> permits_;
  std::atomic<uint32_t> room_ = 0;
  BriefLock report_lock_;
  Report report_;
};

}  // namespace pagelend
