#pragma once

#include <atomic>
#include <cstdlib>
#include <memory>

#include "heap/images/image_files.h"

namespace pagelend::pager {

/// Which pages of an Image are there, for all threads. The files cannot tell, since any reader can
/// fill a hole with zeros. Each change is one atomic step, so nobody waits for anybody:
///
///     hole --publish--> there --begin_punch--> leaving --end_punch--> hole
///
/// Only the loop punches, and it knows its own claims. A shard pins a page before it fills or maps
/// it. No punch begins while a page is pinned, and no pin while it is leaving.
class ImagePages {
 public:
  /// Throws std::bad_alloc.
  explicit ImagePages(std::shared_ptr<const ImageFiles> files);

  const ImageFiles& files() const { return *files_; }
  /// Whether its bytes are there, and not about to go.
  bool has(PageIndex index) const { return (states_[index] & (kThere | kLeaving)) == kThere; }
  bool is_leaving(PageIndex index) const { return (states_[index] & kLeaving) != 0; }
  bool is_hole(PageIndex index) const { return (states_[index] & kThere) == 0; }
  bool is_idle_hole(PageIndex index) const { return states_[index] == 0; }
  bool is_pinned(PageIndex index) const { return states_[index] >= kOnePin; }

  /// For a shard. It marks a hole as being fetched, and is false if it is no hole or has that mark.
  /// The mark only saves work: anybody may ignore or remove it.
  [[nodiscard]] bool begin_fetch(PageIndex index);
  void end_fetch(PageIndex index) { states_[index] &= static_cast<uint8_t>(~kFetched); }
  enum class Pin : uint8_t {
    refused,  ///< It is leaving, has too many pins, or is a hole for which there are no bytes.
    there,    ///< It may be mapped.
    failed,   ///< It is pinned, but the kernel has refused its bytes.
  };
  /// For a shard. It fills a hole with `bytes`, which may be empty. The loop takes the pin out.
  [[nodiscard]] Pin pin(PageIndex index, Bytes bytes);

  // The rest is for the loop.

  void unpin(PageIndex index);
  /// The page's bytes have been written to the files. False if it was there before.
  bool publish(PageIndex index);
  /// For a page that is there and has no pin, or else an idle hole. False if it is not such.
  [[nodiscard]] bool begin_punch(PageIndex index, bool is_there);
  /// Gives whether it was there.
  bool end_punch(PageIndex index) { return (states_[index].exchange(0) & kThere) != 0; }

 private:
  static constexpr uint8_t kThere = 1;
  /// It is being punched, and may be a hole already.
  static constexpr uint8_t kLeaving = 2;
  static constexpr uint8_t kFetched = 4;
  static constexpr uint8_t kOnePin = 8;

  std::shared_ptr<const ImageFiles> files_;
  /// They take memory only where they have been used.
  std::unique_ptr<std::atomic<uint8_t>[], decltype(&std::free)> states_;
};

}  // namespace pagelend::pager
