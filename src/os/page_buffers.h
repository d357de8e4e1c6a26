#pragma once

#include <memory>
#include <vector>

#include "core/base/timers.h"

namespace pagelend {

/// Room for pages on their way from the network into a job, so that workers can hand them on
/// without a copy. Such a page is charged already. Buffers that are taken in a row tend to be
/// neighbours, and those that are not needed for a while go back to the kernel. Only the loop's
/// thread takes and drops them.
class PageBuffers {
  struct Release {
    PageBuffers* owner;
    void operator()(const std::byte* page) const { owner->release(page); }
  };

 public:
  /// Points to kPageBytes.
  using Buffer = std::unique_ptr<std::byte, Release>;

  static constexpr size_t kMost = 1024;

  explicit PageBuffers(Timers& timers);
  PageBuffers(const PageBuffers&) = delete;
  PageBuffers& operator=(const PageBuffers&) = delete;
  ~PageBuffers();

  void limit_to(size_t buffers) { limit_ = std::min(buffers, kMost); }

  /// Null if all are in use.
  Buffer take();
  /// A buffer with these bytes: the one that they lie in, or else a copy. It may be null too.
  Buffer hold(Bytes page);

 private:
  size_t number_of(const std::byte* page) const;
  void release(const std::byte* page);
  void trim();

  MutableBytes memory_;
  size_t limit_ = kMost;
  std::array<uint16_t, kMost> users_{};
  /// All before this are in use.
  size_t first_free_ = 0;
  /// None from here on has been taken since the last trim.
  size_t reached_ = 0;
  Timer trim_;
};

}  // namespace pagelend
