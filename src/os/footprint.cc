#include "os/footprint.h"

#include <link.h>
#include <malloc.h>
#include <sys/mman.h>
#include <unistd.h>

#include <span>

namespace pagelend {
namespace {

constexpr Duration kInterval = 3s;

void release_code() {
  dl_iterate_phdr(
      [](dl_phdr_info* object, size_t, void*) {
        const auto page = static_cast<uintptr_t>(getpagesize());
        for (const auto& segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
          if (segment.p_type != PT_LOAD || (segment.p_flags & PF_W) != 0) continue;
          // Only whole pages: a partial one may be shared with relocated data.
          const uintptr_t start = object->dlpi_addr + segment.p_vaddr;
          const uintptr_t first = (start + page - 1) / page * page;
          const uintptr_t end = (start + segment.p_filesz) / page * page;
          // NOLINTNEXTLINE(*-reinterpret-cast, *-no-int-to-ptr)
          if (first < end) madvise(reinterpret_cast<void*>(first), end - first, MADV_DONTNEED);
        }
        return 0;
      },
      nullptr);
}

}  // namespace

Footprint::Footprint(Timers& timers)
    : trim_(timers, [this] {
        malloc_trim(0);
        release_code();
        trim_.start_in(kInterval);
      }) {
  trim_.start_in(20ms);
}

}  // namespace pagelend
