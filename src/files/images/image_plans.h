#pragma once

// The plans by which a process's addresses come to map an image, and cease to.

#include "heap/paging/content.h"
#include "heap/unpaged/remapper.h"

namespace pagelend::pager {

/// Asks the kernel which pages the process has in a range, and corrects the tables. False if it
/// does not tell.
using CheckPages = std::function<bool(Range)>;

/// Maps the image wherever the process has a megabyte or more of the content, unwritten. `space`
/// outlives the replacements.
std::vector<Remapper::Replacement> plan_sharing(AddressSpace& space, const Content& content,
                                                const std::shared_ptr<Image>& image,
                                                const std::vector<KernelMapping>& actual,
                                                const CheckPages& check,
                                                const std::function<void()>& refused);

/// Puts private memory in the place of `area`, which maps an image. `refused` is called if the
/// kernel does not. Empty if the mappings there are not all that, and nothing else.
/// Each piece is first made elsewhere, for which the process's limits leave `room` bytes.
std::vector<Remapper::Replacement> plan_unsharing(AddressSpace& space, const Area& area,
                                                  const std::vector<KernelMapping>& actual,
                                                  size_t room,
                                                  const std::function<void()>& refused);

/// Gives the `finish` that enters `area.image`, or its absence, in the tables.
std::function<bool(bool)> enter_image(AddressSpace& space, const Area& area,
                                      std::function<void()> refused);

}  // namespace pagelend::pager
