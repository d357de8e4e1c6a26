#pragma once

#include "files/imports/imports.h"
#include "heap/paging/address_space.h"

namespace pagelend::pager {

/// Stands in for one `read` of a file, into as much of its buffer as lies together and is not
/// resident. A resident page may be pinned, and the kernel's own copy is cheap for it.
class Importing {
 public:
  /// The read is from byte `offset`. Anything may be in the arguments.
  Importing(AddressSpace& space, std::shared_ptr<Imports::Imported> file, Range buffer,
            uint64_t offset);
  Importing(const Importing&) = delete;
  Importing& operator=(const Importing&) = delete;
  ~Importing();

  bool lacks_copies() const;
  /// As ImportCopy. The copies last as long as this, or a page that refers to them.
  void make_copies(std::function<void()> done);
  /// It imports the longest stretch that has copies. The address space must not have changed since
  /// this was made. `room_pages` more can be resident before any is evicted.
  job::ImportResult carry_out(size_t room_pages);

 private:
  AddressSpace& space_;
  std::shared_ptr<Imports::Imported> file_;
  Range buffer_;
  /// What it fills, with which pages, and where the first of those starts.
  Range part_;
  PageIndex first_ = 0;
  PageIndex end_ = 0;
  uintptr_t origin_ = 0;
  std::optional<ImportCopy> copy_;
};

}  // namespace pagelend::pager
