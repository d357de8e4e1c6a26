#include "agent/base/places.h"

#include <sys/mman.h>

#include <utility>

#include "agent/base/system.h"

namespace pagelend::agent {
namespace {

struct Place {
  void reserve(size_t bytes) {
    const long start = sys(SYS_mmap, address, bytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    is_reserved = !failed(start);
    if (is_reserved) address = start;
  }

  uintptr_t address = 0;
  bool is_reserved = false;
};
constinit Place control;
constinit Place ring_page;

}  // namespace

void reserve_places() {
  ring_page.reserve(kOsPageBytes);
  control.reserve(sizeof(job::Control));
}

// A forked child has a hole where its parent's is. The kernel takes that as a hint.
bool reserve_control_again() {
  if (!control.is_reserved) control.reserve(sizeof(job::Control));
  return control.is_reserved;
}

long map_control(int fd) {
  const int fixed = std::exchange(control.is_reserved, false) ? MAP_FIXED : 0;
  const long start = sys(SYS_mmap, control.address, sizeof(job::Control), PROT_READ | PROT_WRITE,
                         MAP_SHARED | fixed, fd, 0);
  if (failed(start)) return start;
  control.address = start;
  // Where a filter refuses this, a child puts its own in the place of the one that it inherits.
  control.is_reserved = failed(advise(pages_at(start, sizeof(job::Control)), MADV_DONTFORK));
  return start;
}

// A ring accepts no address. But the kernel takes the first free page, as it did for the place.
long map_ring_page(long ring) {
  if (std::exchange(ring_page.is_reserved, false)) sys(SYS_munmap, ring_page.address, kOsPageBytes);
  return sys(SYS_mmap, 0, kOsPageBytes, PROT_NONE, MAP_SHARED, ring, 0);
}

}  // namespace pagelend::agent
