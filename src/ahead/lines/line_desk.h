#pragma once

#include "ahead/registers.h"
#include "ahead/stubs/shared_window.h"
#include "core/owner/line_client.h"
#include "heap/shards/ring.h"

namespace pagelend::pager {

/// A line that has a way in the cache, and is still to come.
struct PlacedLine {
  /// Of the probe.
  uint64_t address = 0;
  lines::SharedWindow::Way way = 0;
  Urgency urgency = Urgency::guess;
};
struct EndedLine {
  lines::SharedWindow::Way way = 0;
  bool has_come = false;
  /// Its probe will go on into the next line.
  bool runs_on = false;
};

/// The lender from which a set's lines come.
struct LineRoute {
  SetId set;
  Peer lender;
  std::shared_ptr<PageCipher> cipher;
};

/// All that the loop and a process's LineShard both use, beside the window.
struct LineDesk {
  struct Probe {
    uint64_t address : 63;
    uint64_t is_exact : 1;
  };
  struct Wait {
    size_t seat = 0;
    pid_t thread = 0;
    uint64_t address = 0;
    Time since;
  };
  struct Stall {
    Wait wait;
    bool was_under_way = false;
    ahead::Registers registers;
  };
  /// The loop has no more lines than this in hand, so their ends always find room.
  static constexpr size_t kMostHanded = 2048;
  static constexpr size_t kMostAnswers = 512;

  // From the loop.
  Ring<Probe, 8192> probes;
  Ring<EndedLine, kMostHanded> ended;
  /// Each is set before the first origin that names it, and never changes.
  std::array<std::unique_ptr<const LineRoute>, 2048> routes;
  /// When the process last missed a page, or a scout named a line.
  std::atomic<Time> used_at{};
  /// As LineClient gives them.
  std::atomic<size_t> room = 0;
  std::atomic<Time> opens_at{};

  // To the loop. All but the first only serve its choices and counts, and may lose items.
  Ring<PlacedLine, kMostHanded> handed;
  Ring<Stall, 128> stalls;
  Ring<Duration, 2048> waits;
  Ring<Wait, lines::Seats::kCount> lost_waits;
  Ring<LineClient::Answer, kMostAnswers> answers;
  /// Lines that have been placed for blind probes and for exact ones, and the latest of them.
  std::array<std::atomic<size_t>, 2> placed{};
  std::atomic<uint64_t> last_placed = 0;
};

}  // namespace pagelend::pager
