#include "agent/attaching/lanes.h"

#include <fcntl.h>

#include "abi/userfaultfd.h"
#include "agent/attaching/launchers.h"
#include "agent/filter/filters.h"
#include "agent/hooks/arena.h"
#include "agent/hooks/grant.h"
#include "agent/process.h"

namespace pagelend::agent {
namespace {

using job::Control;

// A forked child inherits these two with the memory.
constinit bool has_first_anchor = false;
constinit size_t most_lanes = 0;

job::Stripes stripes() { return process->control->stripes; }

std::span<int> lanes() { return std::span(process->lanes).first(process->lane_count); }

void close_lanes() {
  for (const int lane : lanes()) sys(SYS_close, lane);
  process->lane_count = 0;
}

constexpr unsigned kPlentyOfDescriptors = 64;

// The program may lower its limit, and the agent's other descriptors must then still fit below it.
int set_aside(int lane) {
  const long high = sys(SYS_fcntl, lane, F_DUPFD_CLOEXEC, kPlentyOfDescriptors - job::kMostLanes);
  if (failed(high)) return lane;
  sys(SYS_close, lane);
  return static_cast<int>(high);
}

// The guard would pass to all that a launcher starts.
bool make_lanes(size_t count, int device) {
  constexpr size_t kMostStripedBytes = size_t{2} << 40U;
  if (count > job::kMostLanes || used_of_arena() > kMostStripedBytes || is_launcher() ||
      !may_open_files() || has_limit_below(RLIMIT_NOFILE, kPlentyOfDescriptors) || !guard_arena()) {
    return false;
  }
  has_first_anchor =
      has_first_anchor || !failed(map_at(job::kFirstAnchor.start, kOsPageBytes, PROT_NONE,
                                         MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE));
  while (has_first_anchor && process->lane_count < count) {
    const int lane = make_userfaultfd(device);
    if (lane < 0) return false;
    process->lanes[process->lane_count++] = set_aside(lane);
  }
  most_lanes = std::max(most_lanes, count);
  return has_first_anchor;
}

}  // namespace

int make_userfaultfd(int device, int flags) {
  flags |= O_CLOEXEC | O_NONBLOCK;
  return static_cast<int>(device < 0 ? sys(SYS_userfaultfd, flags)
                                     : sys(SYS_ioctl, device, USERFAULTFD_IOC_NEW, flags));
}

bool serve_lanes(const Link& link, const Link::Received& request) {
  const size_t number = request.message.number;
  if (request.message.kind == job::Kind::lane) {
    if (request.fd < 0) end_job("a process has too few descriptors; see ulimit -n");
    process->lanes[number] = set_aside(request.fd);
    process->lane_count = number + 1;
    return true;
  }
  if (request.message.kind != job::Kind::want_lanes) return false;
  close_lanes();
  if (!make_lanes(number, request.fd)) {
    close_lanes();
    link.send({.kind = job::Kind::lane});
  }
  sys(SYS_close, request.fd);
  for (const auto* anchor = process->lane_anchors; const int lane : lanes()) {
    link.send({.kind = job::Kind::lane,
               .process = reinterpret_cast<uintptr_t>(anchor++),
               .number = used_of_arena()},
              lane);
  }
  return true;
}

void drop_unopened_lanes() {
  if (stripes().lanes == 0) close_lanes();
}

size_t most_inherited_lanes() { return most_lanes; }

int userfaultfd_at(uintptr_t address, int main) {
  const job::Stripes all = stripes();
  return all.cover(address) ? process->lanes[all.lane_of(address)] : main;
}

bool starts_stripe(uintptr_t address) {
  return userfaultfd_at(address, -1) != userfaultfd_at(address - 1, -1);
}

// The kernel looks for one before it looks at the request.
bool has_unread_event(int main) {
  const auto has_one = [](int userfaultfd) {
    uffdio_writeprotect nothing{};
    return sys(SYS_ioctl, userfaultfd, UFFDIO_WRITEPROTECT, &nothing) == -EAGAIN;
  };
  return has_one(main) || (stripes().lanes != 0 && std::ranges::any_of(lanes(), has_one));
}

LanesStill::LanesStill(bool is_needed) : is_needed_(is_needed && process->control != nullptr) {
  if (is_needed_) process->control->lanes_turn += Control::kWantsLanesStill;
}

LanesStill::~LanesStill() {
  if (is_needed_) process->control->lanes_turn -= Control::kWantsLanesStill;
}

bool LanesStill::is_reached() const {
  return !is_needed_ || process->control->lanes_turn % Control::kWantsLanesStill == 0;
}

void LanesStill::await() const {
  constexpr timespec kPause{.tv_nsec = 10'000};
  while (!is_reached() && !is_orphan()) sys(SYS_nanosleep, &kPause, nullptr);
}

}  // namespace pagelend::agent
