#pragma once

// What a shard works with, in memory. Each fake stops the program if its contract is broken.

#include <deque>
#include <map>
#include <mutex>
#include <vector>

#include "heap/shards/shard.h"

namespace pagelend::sim {

using PageBytes = std::vector<std::byte>;

/// The test plays the process and its kernel, on the shard's thread or while the shard rests.
class FakeLane {
 public:
  /// What a thread would read, or null if it now waits in a fault.
  const PageBytes* touch(uintptr_t address);
  /// The pages go at once, and the event waits to be read.
  void unmap(pager::Range range);
  /// The loop has dealt with the event that was read last.
  void applied() { has_open_event_ = false; }
  size_t waiting_threads() const { return waiting_.size(); }

  std::span<pager::KernelMessage> read(std::span<pager::KernelMessage> room);
  pager::ProcessMemory::Filled install(pager::Range range, Bytes bytes, bool is_writable);
  void wake(pager::Range range);

 private:
  std::map<uintptr_t, PageBytes> present_;
  std::vector<uintptr_t> waiting_;
  std::deque<pager::KernelMessage> messages_;
  size_t unread_events_ = 0;
  bool has_open_event_ = false;
};

/// A page's key is its address divided by its size. Any thread may call it.
class FakePages final : public pager::ShardPages, public pager::OfferedPages {
 public:
  void offer(uint64_t key, const Locator& locator) override;
  bool take_back(uint64_t key) override;
  bool is_resident(uint64_t key) const;

  std::optional<pager::PageClaim> claim(uintptr_t address) override;
  bool commit(const pager::PageClaim& claim) override;
  void finish(const pager::PageClaim& claim, bool was_installed) override;

 private:
  enum class State : uint8_t { loops, offered, claimed, installing, resident };
  struct Entry {
    State state = State::loops;
    uint64_t serial = 0;
    Locator locator;
  };

  mutable std::mutex mutex_;
  std::map<uint64_t, Entry> entries_;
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
