#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

namespace pagelend::lines {

/// Tells whether pages that miss are worth more than those that they would push out. Nothing shows
/// the use of a resident page, so it follows some victims once they have left, and compares their
/// misses with those of pages that have missed before. Pages are the kernel's, by number.
class SwapGain {
 public:
  explicit SwapGain(size_t resident_pages) : untried_(resident_pages / 2) {}

  void left(uint64_t page);
  void comes(uint64_t page);
  /// A thread waits for a line of it.
  void missed(uint64_t page);
  /// The first victims say little of later ones, so it is true until half of the memory has left.
  bool may_pay() const { return pays_ || untried_ > 0; }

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

  size_t untried_;
  Sample victims_;
  Sample candidates_;
  uint64_t misses_ = 0;
  bool pays_ = false;
};

}  // namespace pagelend::lines
