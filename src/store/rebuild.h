#pragma once

#include "core/owner/page_set.h"
#include "store/patch.h"

namespace pagelend {

/// All that Patches does to the bytes of one fetched page.
struct Rebuild {
  /// Applies the patch to `fetched.own_bytes`, checks the page and sketches it. Any thread may.
  void run();

  const Sketcher* sketcher = nullptr;
  /// It is packed, or empty.
  std::vector<std::byte> patch;
  Fetched fetched;
  /// The result: the page's Sketch, and the Words that are not its base's. Empty if it is damaged.
  std::vector<std::byte> watch;

  /// For Patches::lend.
  PageIndex slot = 0;
  bool is_watched = false;
};

}  // namespace pagelend
