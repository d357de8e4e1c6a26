#include "heap/linux/userfault_memory.h"

#include <fcntl.h>

#include "heap/linux/proc_maps.h"

namespace pagelend::pager {

void UserfaultMemory::attach(const ProcessHandle& process, std::shared_ptr<job::Control> control) {
  control_ = std::move(control);
  process_ = process;
  maps_ = std::make_shared<Fd>();
}

void UserfaultMemory::detach() {
  take_lanes_back();
  control_.reset();
  process_ = {};
  maps_.reset();
}

Range UserfaultMemory::readable_around(uintptr_t address) {
  if (!maps_) return {};
  const auto attempt = userfault_.lock().attempt([process = process_, maps = maps_, address] {
    if (!*maps) *maps = process.open("maps", O_RDONLY);
    return readable_mapping_at(*maps, address);
  });
  if (attempt.now && !*attempt.now) maps_.reset();
  return attempt.now.value_or(Range{}).value_or(Range{});
}

}  // namespace pagelend::pager
