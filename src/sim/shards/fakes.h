#pragma once

// What a shard works with, in memory. Each fake stops the program if its contract is broken.

#include <deque>
#include <map>
#include <mutex>
#include <vector>

#include "heap/shards/shard.h"

namespace pagelend::sim {

using PageBytes = std::vector<std::byte>;

/// The test plays the process and its kernel, on any thread.
class FakeLane final : public pager::Lane {
 public:
  struct Present {
    PageBytes bytes;
    bool is_writable = false;
  };

  /// What a thread would find, or nothing if it now waits in a fault.
  std::optional<Present> touch(const pager::Fault& access);
  void evict(uintptr_t page);
  size_t waiting_threads() const;
  /// While it has one, nothing is read or installed.
  std::atomic<bool> has_event = false;
  /// What its image holds for this address.
  std::function<PageBytes(uintptr_t page)> read_image;

  Read read(std::span<pager::Fault> room) override;
  pager::ProcessMemory::Filled install(pager::Range range, Bytes bytes, bool is_writable) override;
  pager::ProcessMemory::Filled map_image(pager::Range range) override;
  void wake(pager::Range range) override;
  int fd() const override { return -1; }

 private:
  mutable std::mutex mutex_;
  std::map<uintptr_t, Present> present_;
  std::vector<uintptr_t> waiting_;
  std::deque<pager::Fault> unread_;
};

/// One lender, which answers when the test says so.
class FakeShardLink final : public ShardLink {
 public:
  explicit FakeShardLink(size_t window) : window_(window) {}

  /// It replaces any other version of the page.
  void host(const PageName& name, PageBytes page);
  /// Answers the requests that have been sent, or loses them.
  void answer_all();
  void lose_all() { sent_.clear(); }

  bool ask(Ticket ticket, const Locator& locator, bool is_awaited) override;
  bool has_room_ahead() const override { return open_.size() < window_; }
  Wait wait() const override { return {}; }
  void flush() override;
  void receive(const Answered& answered) override;
  void forget(Ticket ticket) override;

 private:
  size_t window_;
  std::map<std::pair<SetId, PageIndex>, std::pair<uint64_t, PageBytes>> hosted_;
  /// Those that have had no answer, and are not forgotten.
  std::map<Ticket, PageName> open_;
  std::vector<Ticket> batch_;
  std::vector<Ticket> sent_;
  std::map<Ticket, PageBytes> answers_;
};

}  // namespace pagelend::sim
