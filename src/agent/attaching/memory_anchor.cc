#include "agent/attaching/memory_anchor.h"

#include "agent/base/places.h"
#include "agent/base/system.h"
#include "agent/filter/rings.h"

namespace pagelend::agent {

// The ring stays disabled, so it never takes a request.
bool anchor_to_memory(int file) {
  io_uring_params parameters{};
  RingRequest request(parameters);
  const long ring = sys(SYS_io_uring_setup, 1, request.parameters());
  if (failed(ring)) return false;
  remember_as_restricted(static_cast<int>(ring));
  const bool anchored = sys(SYS_io_uring_register, ring, IORING_REGISTER_FILES, &file, 1) == 0 &&
                        !failed(map_ring_page(ring));
  sys(SYS_close, ring);
  return anchored;
}

}  // namespace pagelend::agent
