#pragma once

#include "lines/window.h"

namespace pagelend::agent {

/// Puts the patch in or takes it out, while the program's threads run. False if the code is not
/// what the patch expects, or cannot be changed now. One thread at a time may call it.
bool set_patch(const lines::Patch& patch, bool is_wanted);

/// While one exists, the program may unmap a library, and no patch is set.
class Unloading {
 public:
  Unloading();
  Unloading(const Unloading&) = delete;
  Unloading& operator=(const Unloading&) = delete;
  ~Unloading();
};

}  // namespace pagelend::agent
