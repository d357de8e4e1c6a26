#pragma once

#include "ahead/runtime/base.h"

namespace pagelend::ahead::runtime {

/// Knows which of the job's memory may be read, and logs what a run uses of it. All zeros is new.
class JobView {
 public:
  /// Reading an absent page would have effects: it waits for the node, fills a hole in shared
  /// memory, or makes page tables. What the node does not page, the scout asks the kernel about.
  bool is_present(uint64_t address);
  /// Whether the thread would look for a fetched line here, and where that is, or 0.
  static bool has_lines_at(uint64_t address);
  static Place fetched_line(uint64_t address);

  /// A page that is only read is logged once, as far as a small table remembers.
  void sight(Sighting sighting);
  void forget_sightings() { ++turn_; }
  void forget_answers();

 private:
  static constexpr uint64_t kAbsent = 1;

  /// Addresses of pages, plus kAbsent or not.
  std::array<uint64_t, 1024> answers_;
  std::array<uint64_t, 512> sighted_;
  uint64_t turn_;
};

}  // namespace pagelend::ahead::runtime
