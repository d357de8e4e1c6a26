#pragma once

#include <functional>
#include <memory>
#include <string>

#include "heap/unpaged/kernel_mappings.h"

namespace pagelend::pager {

/// Some bytes of a file, from a boundary of the kernel's pages. They may reach past its end.
struct FilePart {
  uint64_t offset = 0;
  uint64_t bytes = 0;
};

/// What a chunk has that is not the process's own: the pages of an index, which never change. It is
/// all that paging knows of files. Only the loop calls it.
class ChunkContent {
 public:
  /// A part of it that the kernel can serve, in place of paged memory.
  class Copy {
   public:
    virtual ~Copy() = default;
    virtual bool is_done() const = 0;
    /// Read-only. The part starts at its offset 0.
    virtual int fd() const = 0;
    /// The job pays for the copy while this exists.
    virtual const std::shared_ptr<KernelMappings::Mapping>& charge() const = 0;
  };

  virtual ~ChunkContent() = default;

  virtual PageSet& pages() = 0;
  virtual uint64_t bytes() const = 0;
  /// By this the next daemon finds it.
  virtual kept::Id record() const = 0;
  virtual std::string name() const = 0;
  /// Why the job ends if a page cannot be had.
  virtual std::string damage() const = 0;
  /// `done` is called later, unless the copy is destroyed or the job is ended for want of it.
  virtual std::unique_ptr<Copy> copy(FilePart part, std::function<void()> done) const = 0;
};

}  // namespace pagelend::pager
