#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

namespace pagelend {

/// Finds strided streams among one address space's or volume's faults, and says what to fetch ahead
/// of them. Pages are any numbers that are consecutive for neighbours. The window of a stream
/// doubles while its guesses are used, so random faults fetch nothing extra. It stays short if the
/// stream is slow beside other faults.
class ReadAhead {
 public:
  /// Pages `first`, `first + stride` and so on. Some may lie outside what is mapped.
  struct Pages {
    int64_t first = 0;
    int64_t stride = 0;
    size_t count = 0;
  };

  /// `memory_pages` is the node's limit, a small part of which a stream may fetch ahead.
  explicit ReadAhead(size_t memory_pages);

  /// Call it for every fault on a page that is not resident, whether or not it is being fetched.
  /// Fetch the result with Urgency::ahead. If the fault looks like a step of a walk, `walked` is
  /// how many of the pages behind it are present, and is negative for a walk down.
  Pages on_fault(int64_t page, int64_t walked = 0);

  /// Call it before `on_fault` if the page is not being fetched. What was fetched ahead around it
  /// has then been evicted or unmapped, or was never fetched for lack of memory.
  void missed(int64_t page);
  /// Whether a stream with its window fully open has had the faults to itself, but for a few since.
  bool is_streaming() const { return strays_ < streaming_until_; }

 private:
  struct Stream {
    int64_t last = 0;
    int64_t stride = 0;
    /// How many strides past `last` have been fetched.
    int64_t fetched = 0;
    int64_t window = 0;
    uint64_t used = 0;
    /// `strays_` at its last fault.
    uint64_t strays = 0;
    uint8_t steps = 0;
  };

  bool is_alone(const Stream& stream) const;
  bool has_strided(const Stream& stream, int64_t distance) const;
  static bool has_walked(const Stream& stream, int64_t distance, int64_t walked);
  Pages advance(Stream& stream, int64_t page);

  std::array<Stream, 32> streams_{};
  int64_t max_window_;
  int64_t max_lone_window_;
  uint64_t faults_ = 0;
  /// Faults that were part of no stream.
  uint64_t strays_ = 0;
  uint64_t streaming_until_ = 0;
};

}  // namespace pagelend
