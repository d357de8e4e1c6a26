#include "pager/leases.h"

#include <fcntl.h>
#include <sys/eventfd.h>

#include <atomic>
#include <csignal>

namespace pagelend::pager {
namespace {

std::atomic<int> signalled_fd = -1;

void on_signal(int /*signal*/) {
  const int error = errno;
  eventfd_write(signalled_fd, 1);
  errno = error;
}

}  // namespace

Leases::Leases(EventLoop& loop)
    : signalled_(must(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd")),
      watch_(loop, signalled_.get(), EPOLLIN, [this](uint32_t) { check_all(); }) {
  signalled_fd = signalled_.get();
  struct sigaction action{};
  action.sa_handler = on_signal;
  action.sa_flags = SA_RESTART;
  sigaction(SIGIO, &action, nullptr);
  sigaddset(&action.sa_mask, SIGIO);
  pthread_sigmask(SIG_UNBLOCK, &action.sa_mask, nullptr);
}

Leases::~Leases() { signalled_fd = -1; }

void Leases::check_all() {
  eventfd_t ignored = 0;
  eventfd_read(signalled_.get(), &ignored);
  for (Lease* lease : leases_) {
    if (lease->is_wanted_ || fcntl(lease->fd(), F_GETLEASE) == F_RDLCK) continue;
    lease->is_wanted_ = true;
    lease->wanted_();
  }
}

Lease::Lease(Leases& leases, int file, std::function<void()> wanted)
    : leases_(leases), fd_(file), wanted_(std::move(wanted)) {
  if (fcntl(fd(), F_GETLEASE) != F_RDLCK) throw std::system_error(EAGAIN, std::generic_category());
  leases_.leases_.insert(this);
}

// The descriptor is closed only later, by an errand, and a writer may be waiting.
Lease::~Lease() {
  fcntl(fd(), F_SETLEASE, F_UNLCK);
  leases_.leases_.erase(this);
}

}  // namespace pagelend::pager
