#include "agent/files/stand_in.h"

#include <sys/resource.h>

#include "agent/attaching/link.h"
#include "agent/base/libraries.h"
#include "agent/base/userfaultfd.h"
#include "agent/files/files.h"
#include "agent/hooks/core_limit.h"
#include "agent/hooks/marks.h"
#include "agent/hooks/split_remap.h"
#include "agent/process.h"

namespace pagelend::agent {
namespace {

constinit std::atomic<bool> has_had_image = false;

}  // namespace

// Only writable memory can be moved out. Its pages are write-protected all the same, but it would
// count against a limit on the program's data.
int stand_in_protection() {
  rlimit data{};
  sys(SYS_getrlimit, RLIMIT_DATA, &data);
  return data.rlim_cur == RLIM_INFINITY ? PROT_READ | PROT_WRITE : PROT_READ;
}

// An image for which the node has not seen this code is placed before the gate opens.
void before_new_code(bool is_from_file) {
  if (is_from_file && process->control != nullptr) ++process->control->loads_of_code;
  await_open_gate();
  if (has_had_image) unshare_heap(Session(), job::kEverywhere);
}

// It is set up elsewhere and moved into place, so that no system call can see it unwatched.
void place_stand_in(job::StandIn& request, int image, int userfaultfd) {
  if (image == Link::kDroppedFd) return;
  // A hook may have been told that its range holds no image, and be about to make its system call.
  // A thread that is about to fork has been told the same.
  const std::unique_lock no_hooks(process->calls, std::try_to_lock);
  if (image >= 0 &&
      (!no_hooks || process->layout.is_held() || process->forks > 0 || !hears_loader())) {
    return void(sys(SYS_close, image));
  }
  if (image >= 0) {
    has_had_image = true;
    expect_paged_file(request.range);
  }
  const size_t bytes = request.range.bytes();
  const long spare = sys(SYS_mmap, 0, bytes, PROT_NONE,
                         MAP_PRIVATE | MAP_NORESERVE | (image < 0 ? MAP_ANONYMOUS : 0), image,
                         image < 0 ? 0 : request.offset);
  sys(SYS_close, image);
  if (failed(spare)) return;
  request.spare = pages_at(spare, bytes);
  withhold_core();
  const Marks marks(request.range);
  uffdio_register watch{.range = {request.spare.start, bytes},
                        .mode = UFFDIO_REGISTER_MODE_MISSING | UFFDIO_REGISTER_MODE_WP |
                                (image < 0 ? 0 : UFFDIO_REGISTER_MODE_MINOR)};
  const int protection =
      request.protection == job::StandIn::kForFile ? stand_in_protection() : request.protection;
  // A debugger or a scout that looked before it was watched has left zeros there.
  const bool placed = !failed(sys(SYS_ioctl, userfaultfd, UFFDIO_REGISTER, &watch)) &&
                      !failed(advise(request.spare, MADV_DONTNEED)) &&
                      (!request.omitted_on_fork || !failed(advise(request.spare, MADV_DONTFORK))) &&
                      !failed(sys(SYS_mprotect, spare, bytes, protection)) &&
                      !failed(sys(SYS_mremap, spare, bytes, bytes, MREMAP_MAYMOVE | MREMAP_FIXED,
                                  request.range.start));
  placed ? marks.restore() : void(sys(SYS_munmap, spare, bytes));
  if (placed && image >= 0) note_split();
  request.is_placed = placed ? 1 : 0;
}

}  // namespace pagelend::agent
