#pragma once

#include <span>
#include <vector>

#include "core/base/types.h"
#include "core/kept/record.h"
#include "os/fd.h"

namespace pagelend::pager {

/// The shared memory that holds an Image. Jobs get descriptors with which they can read it, and
/// fill its holes with zeros, but change no page that is there. Any thread may call its methods,
/// and making or destroying it takes long.
class ImageFiles {
 public:
  /// Where a byte of the image is.
  struct Place {
    int writable;
    int for_jobs;
    uint64_t offset;
    /// Of the same file, from there on.
    uint64_t bytes_left;
  };

  /// The most that it keeps open.
  static constexpr size_t kDescriptors = 24;
  /// What an image of this size takes beside its pages.
  static size_t overhead_bytes(uint64_t bytes, bool has_window);

  /// Throws std::runtime_error.
  explicit ImageFiles(uint64_t bytes);
  /// Takes over an earlier daemon's, and empties them: a hole that a reader has filled with zeros
  /// would look like a page.
  explicit ImageFiles(const kept::Found<kept::Image>& earlier);
  ImageFiles(const ImageFiles&) = delete;
  ImageFiles& operator=(const ImageFiles&) = delete;
  ~ImageFiles();

  /// Maps them into the daemon, if it can, so that `write` takes no lock of a whole file. That is
  /// for shards, each of which would hold its lanes up during any punch. Call it before any other.
  void open_window();

  /// `content` is the name of what they hold. Call it on the loop's thread.
  kept::Record<kept::Image> keep(std::string_view content, uid_t user) const;

  uint64_t bytes() const { return bytes_; }
  Place place_of(uint64_t position) const;
  /// These are false if the kernel refuses.
  bool write(PageIndex index, Bytes page) const;
  bool read(PageIndex index, MutableBytes page) const;
  /// Takes the pages from every process, and frees them. They are sorted, and in one file.
  void punch(std::span<const PageIndex> pages) const;
  /// Whether one call can take these two, with all that lie between.
  static bool can_punch_at_once(PageIndex first, PageIndex last);

 private:
  struct Part {
    Fd writable;
    Fd for_jobs;
    /// A pipe that refers to one small page in each huge page's worth.
    Fd guards;
  };

  static Part make_part(uint64_t bytes);

  uint64_t bytes_;
  uint64_t part_bytes_;
  std::vector<Part> parts_;
  /// Null if there is none. Only `write` touches it, since a read would fill a hole.
  std::byte* window_ = nullptr;
};

}  // namespace pagelend::pager
