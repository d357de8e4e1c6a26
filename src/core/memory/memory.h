#pragma once

#include <deque>
#include <functional>
#include <utility>

#include "core/base/cipher.h"
#include "core/base/timers.h"
#include "core/base/tuning.h"
#include "core/memory/arena.h"

namespace pagelend {

class Memory;

/// One page of the daemon's own memory, charged to the node until its last copy is gone. Copies
/// share the bytes, so nobody writes to a frame that has been passed on. The bytes are aligned for
/// direct I/O and may be used by any thread; the handle belongs to the core's thread.
class Frame {
 public:
  Frame() = default;
  Frame(const Frame& other);
  Frame(Frame&& other) noexcept
      : memory_(std::exchange(other.memory_, nullptr)), cell_(other.cell_) {}
  Frame& operator=(Frame other) noexcept {
    std::swap(memory_, other.memory_);
    std::swap(cell_, other.cell_);
    return *this;
  }
  ~Frame();

  explicit operator bool() const { return memory_ != nullptr; }
  MutableBytes bytes() const;
  /// Where a kept record finds it.
  uint32_t number() const { return cell_; }

 private:
  friend class Memory;
  Frame(Memory& memory, Arena::Cell cell) : memory_(&memory), cell_(cell) {}

  Memory* memory_ = nullptr;
  Arena::Cell cell_ = 0;
};

/// The ledger of all page data on a node, in pages. Own demand always wins: hosted pages are
/// dropped to make room for it, and only the node's own pages can make it wait.
class Memory {
 public:
  /// Pages in memory that own demand has left. A node has at most one guest of each rank.
  class Guest {
   public:
    /// Each may use only what those before it leave.
    enum class Rank : uint8_t { hosted, replicas, victims, images };

    Guest(const Guest&) = delete;
    Guest& operator=(const Guest&) = delete;
    /// Less is left for it. It drops what no longer fits, before it returns.
    virtual ~Guest() { place_ = nullptr; }
    virtual void give_way() = 0;

   protected:
    Guest(Memory& memory, Rank rank) : place_(memory.guests_[static_cast<size_t>(rank)]) {
      place_ = this;
    }

   private:
    Guest*& place_;
  };

  /// Hears whenever own demand grows. No watcher may depend on having heard before another.
  class Watcher {
   public:
    Watcher(const Watcher&) = delete;
    Watcher& operator=(const Watcher&) = delete;
    virtual ~Watcher() { std::erase(all_, this); }
    virtual void demand_grew() = 0;

   protected:
    explicit Watcher(Memory& memory) : all_(memory.watchers_) { all_.push_back(this); }

   private:
    std::vector<Watcher*>& all_;
  };

  Memory(Timers& timers, size_t limit_pages, size_t page_bytes);

  size_t page_bytes() const { return page_bytes_; }
  size_t encrypted_page_bytes() const { return page_bytes_ + kTagBytes; }
  /// As PageCipher::encrypt_for_lender makes it.
  size_t hosted_page_bytes() const { return encrypted_page_bytes() + line_tags_bytes(page_bytes_); }
  const Tuning& tuning() const { return tuning_; }
  size_t limit() const { return limit_; }
  size_t own() const { return own_; }
  /// The part of `own` that came unbidden, and for which room is still being made.
  size_t excess() const { return std::min(unbidden_, own_ - std::min(own_, usable())); }
  /// Pages that cannot leave at present, and are not part of `own`, so that other work goes on.
  void overlook(ptrdiff_t pages) { overlooked_ += static_cast<size_t>(pages); }
  /// Those of them that take the node over its limit.
  size_t overlooked_excess() const { return overlooked_ - std::min(overlooked_, free()); }
  size_t hosted() const { return hosted_; }
  /// Second copies of other lenders' pages. Their memory counts as free.
  size_t replicas() const { return replicas_; }

  /// What charges may add up to: the limit, less a reserve for frames that cannot wait.
  size_t usable() const { return limit_ - reserve_; }
  /// What own demand can have without an eviction.
  size_t room() const { return usable() - std::min(own_, usable()); }
  /// What neither own nor hosted pages use.
  size_t free() const { return lendable() - std::min(hosted_, lendable()); }
  /// The same with all of the reserve.
  size_t unused() const {
    const size_t guests = hosted_ + replicas_;
    return limit_ -
           std::min(own_ + guests + guests * line_tags_bytes(page_bytes_) / page_bytes_, limit_);
  }
  /// Whether a frame that is not needed, but would save time, leaves half of the reserve.
  bool can_spare_frame() const { return can_spare_frames(1); }
  bool can_spare_frames(size_t count) const { return own_ + count <= usable() + reserve_ / 2; }
  /// What the callers of `charge` are waiting for.
  size_t awaited() const { return awaited_; }
  /// Since when the next of them to be served has waited, or kNever.
  Time awaited_since() const { return waiters_.empty() ? kNever : waiters_.front().since; }

  /// Charges pages that are about to become resident. False if there is no room, or others wait.
  [[nodiscard]] bool try_charge(size_t pages);

  /// Charges the pages as soon as there is room, first come first served, and then calls
  /// `charged`, perhaps before returning. Ask for at most kRunPages at a time.
  void charge(size_t pages, std::function<void()> charged);
  /// The same, ahead of all callers of `charge`.
  void charge_ahead(size_t pages, std::function<void()> charged);

  /// Serves the first caller of `charge` although there is no room, unless the limit has been
  /// passed already. For when nothing is left to evict. If it passes the limit, it is excess.
  void admit_first_waiter();

  /// Charges pages that are resident already, such as a forked child's. May pass the limit.
  void force_charge(size_t pages);
  /// The same for pages that appeared beyond the pager's reach. Those that do not fit are excess.
  void charge_unbidden(size_t pages);
  void release(size_t pages);

  /// For demand that grows without a charge, such as when pages can no longer be evicted.
  void tell_watchers();

  /// Never fails or waits. Use it in exchange for a charge, or for a few dozen pages in transit.
  Frame take_frame();
  Frame copy_to_frame(Bytes page);
  /// A frame to read a page into that is charged already. It costs nothing until `charge_frame`.
  Frame take_prepaid_frame();
  void charge_frame(const Frame& frame);
  /// Pages charged by force may pass the limit many times over, but frames may not. While this
  /// holds, no more such pages are to be moved into frames.
  bool frames_are_short() const { return frames_.taken() > limit_ + limit_ / 2; }

  /// Keeps hosted pages to at most this many, for the sake of memory users outside the node.
  void cap_hosted(size_t pages);
  size_t hosted_cap() const { return hosted_cap_; }
  /// What more the lender may host.
  size_t room_to_host() const {
    return std::min(free(), hosted_cap_ - std::min(hosted_, hosted_cap_));
  }
  /// The hosted pages that no longer fit.
  size_t surplus_hosted() const { return hosted_ - std::min({hosted_, lendable(), hosted_cap_}); }
  void set_hosted(size_t pages) {
    if (std::exchange(hosted_, pages) >= pages) return;
    make_guests_give_way(Guest::Rank::replicas);
    cool_frames();
  }
  void set_replicas(size_t pages) {
    if (std::exchange(replicas_, pages) < pages) cool_frames();
  }

 private:
  friend class Frame;
  struct Waiter {
    size_t pages;
    std::function<void()> charged;
    Time since;
  };

  struct FrameUse {
    uint16_t copies = 0;
    bool charged = false;
  };

  /// Hosted pages give way to a frame at once, so they may fill the reserve too, until own demand
  /// comes near it.
  /// Each also brings the tags of its lines.
  size_t lendable() const {
    return (room() + std::min(room(), reserve_)) * page_bytes_ /
           (page_bytes_ + line_tags_bytes(page_bytes_));
  }
  void make_guests_give_way(Guest::Rank first);
  void cool_frames();
  void serve_waiters();
  void serve_first_waiter();

  Timers& timers_;
  size_t page_bytes_;
  size_t limit_;
  Tuning tuning_;
  size_t reserve_ = tuning_.reserve;
  size_t own_ = 0;
  /// Since the last charge that found room.
  size_t unbidden_ = 0;
  size_t overlooked_ = 0;
  size_t hosted_ = 0;
  size_t replicas_ = 0;
  size_t hosted_cap_;
  size_t awaited_ = 0;
  std::deque<Waiter> waiters_;
  /// This many of the first came by `charge_ahead`.
  ptrdiff_t waiters_ahead_ = 0;
  std::array<Guest*, 4> guests_{};
  std::vector<Watcher*> watchers_;
  Timer wake_waiters_;
  Arena frames_;
  std::vector<FrameUse> frame_uses_;
  size_t charged_frames_ = 0;
};

inline MutableBytes Frame::bytes() const { return memory_->frames_.bytes(cell_); }

}  // namespace pagelend
