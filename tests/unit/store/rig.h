#pragma once

#include <set>

#include "core/base/check.h"
#include "core/base/lifetime.h"
#include "core/owner/page_set.h"
#include "store/memory_disk.h"

namespace pagelend {

/// An owner that insists on the order of calls that the real one relies on. Only guesses go to its
/// lender, which has every page that was evicted with its bytes.
class FakeOwner : public SetOpener {
 public:
  explicit FakeOwner(Memory& memory) : memory_(memory) {}
  std::unique_ptr<PrivateSet> open(Backing& backing) override {
    return std::make_unique<Set>(*this, backing);
  }

  size_t pages_offered = 0;
  bool wants_bytes = true;
  enum class Lender : uint8_t { absent, answering, silent } lender = Lender::absent;

 private:
  class Set : public PrivateSet {
   public:
    Set(FakeOwner& owner, Backing& backing) : owner_(owner), backing_(backing) {}

    void fetch(PageIndex index, Urgency urgency, FetchDone done) override {
      PL_CHECK(known_.contains(index));
      if (urgency == Urgency::guess) {
        const auto copy = lent_.find(index);
        if (owner_.lender == Lender::silent) return;
        if (copy == lent_.end()) return done({Outcome::skipped});
        std::vector<std::byte> page = copy->second;
        done({.outcome = Outcome::remote, .bytes = page, .own_bytes = page});
        return;
      }
      const uint64_t id = ++last_id_;
      pending_[{index, id}] = std::move(done);
      backing_.read({{index, owner_.memory_.take_frame()}},
                    std::make_shared<Precedence>(Precedence{urgency == Urgency::fault}),
                    lifetime_.guard([this, index, id](const std::vector<PageRead>& read) {
                      const auto waiter = pending_.extract({index, id});
                      if (!waiter) return;
                      waiter.mapped()(read[0].intact ? Fetched{Outcome::disk, read[0].frame.bytes()}
                                                     : Fetched{Outcome::damaged});
                    }));
    }
    void hurry(PageIndex /*index*/) override {}
    bool wants_bytes(PageIndex /*index*/) override { return owner_.wants_bytes; }
    void evicted(PageIndex index, Frame frame, Age /*age*/) override {
      known_.insert(index);
      if (frame && owner_.lender == Lender::answering) {
        lent_.try_emplace(index, frame.bytes().begin(), frame.bytes().end());
      }
      owner_.pages_offered += frame ? 1U : 0U;
    }
    void on_disk(PageIndex first, PageIndex count) override {
      for (PageIndex i = 0; i < count; ++i) known_.insert(first + i);
    }
    void forget(PageIndex index) override {
      known_.erase(index);
      lent_.erase(index);
      for (auto next = pending_.lower_bound({index, 0});
           next != pending_.end() && next->first.first == index;
           next = pending_.lower_bound({index, 0})) {
        pending_.extract(next).mapped()({Outcome::superseded});
      }
    }

   private:
    FakeOwner& owner_;
    Backing& backing_;
    std::set<PageIndex> known_;
    std::map<PageIndex, std::vector<std::byte>> lent_;
    std::map<std::pair<PageIndex, uint64_t>, FetchDone> pending_;
    uint64_t last_id_ = 0;
    Lifetime lifetime_;
  };

  Memory& memory_;
};

/// A node's clock, memory and disk, in simulated time.
struct Rig {
  explicit Rig(std::string_view model = "hdd", size_t memory_pages = 8192)
      : memory(timers, memory_pages, kPageBytes), disk(timers, *DiskModel::named(model)) {}

  template <class Condition>
  bool run_until(Condition condition, Duration limit = 600s) {
    const Time end = timers.now() + limit;
    timers.fire_due();
    while (!condition() && timers.next_deadline() <= end) {
      timers.set_time(timers.next_deadline());
      timers.fire_due();
    }
    return condition();
  }
  void run_for(Duration time) {
    const Time end = timers.now() + time;
    run_until([] { return false; }, time);
    timers.set_time(end);
  }

  Timers timers;
  Memory memory;
  MemoryDisk disk;
  FakeOwner owner{memory};
};

/// Bytes that depend on `content` alone, and cannot be compressed.
inline void fill(MutableBytes bytes, uint64_t content) {
  for (size_t at = 0; at < bytes.size(); at += sizeof content) {
    const uint64_t word = mix((content << 20U) + at + 1);
    std::memcpy(&bytes[at], &word, std::min(sizeof word, bytes.size() - at));
  }
}

inline bool holds(Bytes page, uint64_t content) {
  std::array<std::byte, kPageBytes> expected{};
  fill(expected, content);
  return page.size() == kPageBytes && std::memcmp(page.data(), expected.data(), kPageBytes) == 0;
}

}  // namespace pagelend
