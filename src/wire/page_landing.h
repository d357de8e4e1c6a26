#pragma once

#include <atomic>

#include "core/owner/landing.h"
#include "os/page_buffers.h"
#include "os/worker_pool.h"

namespace pagelend {

/// The pages that a node expects, and where each is to go. A datagram's labels only say which
/// names to try, so they need not have been authenticated: a page lands if it passes its own check.
class PageLanding final : public Landing {
 public:
  /// Each datagram has `stamp_bytes` behind its envelope.
  PageLanding(WorkerPool& workers, PageBuffers& buffers, size_t stamp_bytes)
      : workers_(workers), buffers_(buffers), stamp_bytes_(stamp_bytes) {}

  void expect(Ticket ticket, PageCipher& cipher, const PageName& name) override;
  Bytes landed(Ticket ticket) override;
  void forget(Ticket ticket) override;
  void settle() override;
  bool takes_lines(size_t count) override;

  bool expects_any() const { return expected_ > 0 || lines.expects_any(); }
  /// While it is closed, it expects no more.
  void set_closed(bool closed) { is_closed_ = closed; }
  /// If all of the datagram's pages land, or have before, it gives the rest, and else the whole.
  /// Any thread may call it, once a page has been expected.
  MutableBytes unload(MutableBytes datagram);

 private:
  /// Each ticket has one slot that it can use.
  static constexpr size_t kSlots = 2 * PageBuffers::kMost;

  enum class Stage : uint32_t { free, expected, landing, landed };  // NOLINT(*-enum-size): no gap
  struct State {
    Ticket ticket = 0;
    Stage stage = Stage::free;
    bool operator==(const State&) const = default;
  };
  /// The loop writes it while it is free, and whoever makes it `landing` may read it.
  struct alignas(64) Slot {
    std::atomic<State> state;
    PageCipher* cipher = nullptr;
    PageName name;
    PageBuffers::Buffer buffer;
  };

  Slot& slot_of(Ticket ticket) { return slots_[ticket % kSlots]; }
  bool takes(Duration cost);
  bool land(const Labels& tickets, Bytes payload);
  bool land_one(Ticket ticket, Bytes encrypted);
  /// False while a thread is landing a page there.
  static bool vacate(Slot& slot);

  WorkerPool& workers_;
  PageBuffers& buffers_;
  size_t stamp_bytes_;
  /// These two are empty until they are first needed. The second is the loop's own record of who
  /// has each slot.
  std::vector<Slot> slots_;
  alignas(64) std::vector<Ticket> tickets_;
  size_t expected_ = 0;
  bool is_closed_ = false;
  /// Forgotten, and not yet vacated.
  std::vector<Slot*> abandoned_;
};

}  // namespace pagelend
