#include "agent/scouts/tripwire.h"

#include <linux/userfaultfd.h>
#include <poll.h>
#include <sys/ioctl.h>

#include "agent/attaching/link.h"

namespace pagelend::agent {
namespace {

constinit int tripwire = -1;

}  // namespace

void set_up_tripwire(int userfaultfd) {
  tripwire = userfaultfd;
  uffdio_api api{.api = UFFD_API, .features = UFFD_FEATURE_EVENT_UNMAP};
  sys(SYS_ioctl, tripwire, UFFDIO_API, &api);
}

// No page is ever protected, so no fault waits.
bool lay_tripwire(Range range) {
  uffdio_register request{.range = {range.start, range.bytes()}, .mode = UFFDIO_REGISTER_MODE_WP};
  return !failed(sys(SYS_ioctl, tripwire, UFFDIO_REGISTER, &request));
}

void lift_tripwire(Range range) {
  uffdio_range request{range.start, range.bytes()};
  sys(SYS_ioctl, tripwire, UFFDIO_UNREGISTER, &request);
  end_job_if_tripped();
}

void end_job_if_tripped() {
  pollfd events{.fd = tripwire, .events = POLLIN};
  if (sys(SYS_poll, &events, 1, 0) == 1 && events.revents == POLLIN)
    end_job("a raw call has unmapped or replaced a scout's memory; see pagelend run --scouts off");
}

}  // namespace pagelend::agent
