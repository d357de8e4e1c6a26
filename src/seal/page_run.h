#pragma once

#include <algorithm>
#include <array>
#include <memory>

#include "core/base/types.h"
#include "os/fd.h"

namespace pagelend {

/// Room for neighbouring pages of a file, which are zeros past its end. It suits direct I/O.
class PageRun {
 public:
  /// It has fewer than `count` if the file ends before.
  PageRun(uint64_t first, size_t count, uint64_t file_bytes)
      : first_(first),
        filled_(std::min(count * kPageBytes, file_bytes - std::min(offset(), file_bytes))),
        // NOLINTNEXTLINE(*-avoid-c-arrays): a vector would be filled twice.
        pages_(std::make_unique_for_overwrite<Page[]>(this->count())) {
    clear_tail();
  }

  uint64_t first() const { return first_; }
  uint64_t offset() const { return first_ * kPageBytes; }
  size_t count() const { return (filled_ + kPageBytes - 1) / kPageBytes; }
  Bytes page(size_t number) const { return pages_[number].bytes; }
  /// The part that the file has.
  MutableBytes bytes() const { return whole().first(filled_); }

  /// False if the file has become shorter. Throws std::system_error.
  bool read_from(int file) const {
    for (size_t done = 0; done < filled_;) {
      const MutableBytes rest = whole().subspan(done);
      const ssize_t got =
          must(pread(file, rest.data(), rest.size(), static_cast<off_t>(offset() + done)),
               "cannot read it");
      if (got == 0) return false;
      done += static_cast<size_t>(got);
    }
    clear_tail();
    return true;
  }

 private:
  struct alignas(kPageBytes) Page {
    std::array<std::byte, kPageBytes> bytes;
  };

  MutableBytes whole() const { return std::as_writable_bytes(std::span(pages_.get(), count())); }
  void clear_tail() const { std::ranges::fill(whole().subspan(filled_), std::byte{}); }

  uint64_t first_;
  size_t filled_;
  std::unique_ptr<Page[]> pages_;  // NOLINT(*-avoid-c-arrays)
};

}  // namespace pagelend
