#pragma once

#include <array>
#include <cstdint>

namespace pagelend::lines {

/// Tells whether pages that miss are worth more than those that they would push out. Nothing shows
/// the use of a resident page, so it follows some victims once they have left, and compares their
/// misses with those of pages that have missed before. Pages are the kernel's, by number.
class SwapGain {
 public:
  void left(uint64_t page) { victims_.add(page, misses_); }
  void comes(uint64_t page);
  /// A thread waits for a line of it.
  void missed(uint64_t page);
  bool pays() const { return pays_; }

 private:
  struct Sample {
    struct Entry {
      uint64_t page = 0;
      /// The number of its last miss.
      uint64_t when = 0;
    };

    Entry& entry_of(uint64_t page);
    void add(uint64_t page, uint64_t now);
    void remove(uint64_t page);
    void missed(uint64_t page, uint64_t now);

    std::array<Entry, 1024> entries{};
    double size = 0;
    /// Since the last verdict: its pages' misses, and its size at each miss of any page.
    double misses = 0;
    double chances = 0;
  };

  Sample victims_;
  Sample candidates_;
  uint64_t misses_ = 0;
  bool pays_ = false;
};

}  // namespace pagelend::lines
