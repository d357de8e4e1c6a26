#include "agent/evicting/ballast.h"

#include <fcntl.h>
#include <sys/uio.h>

#include "agent/base/system.h"

namespace pagelend::agent {
namespace {

/// What an ordinary user's pipe can hold. Each byte in it is one reference.
constexpr long kInPipe = 256;
/// The page's mapping has one and the move takes one, which makes 1,023.
constexpr long kInLastPipe = kInPipe - 3;

}  // namespace

Ballast::Ballast() {
  for (auto& pipe : pipes_) {
    pipe[0] = pipe[1] = -1;
    sys(SYS_pipe2, pipe, O_CLOEXEC | O_NONBLOCK);
    sys(SYS_fcntl, pipe[0], F_SETPIPE_SZ, kInPipe * kOsPageBytes);
  }
}

Ballast::~Ballast() {
  for (const auto& pipe : pipes_) {
    for (const int end : pipe) sys(SYS_close, end);
  }
}

bool Ballast::load(std::byte* half) const {
  iovec bytes[kInPipe];
  std::ranges::fill(bytes, iovec{half, 1});
  return sys(SYS_vmsplice, pipes_[0][1], bytes, kInPipe, SPLICE_F_NONBLOCK) == kInPipe &&
         repeat(1, kInPipe) && repeat(2, kInPipe) && repeat(3, kInLastPipe);
}

bool Ballast::repeat(size_t pipe, long times) const {
  return sys(SYS_tee, pipes_[0][0], pipes_[pipe][1], times, SPLICE_F_NONBLOCK) == times;
}

void Ballast::unload() const {
  char bytes[kInPipe];
  for (const auto& pipe : pipes_) sys(SYS_read, pipe[0], bytes, sizeof bytes);
}

}  // namespace pagelend::agent
