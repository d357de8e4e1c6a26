#pragma once

// When the node stops a thread, the kernel ends some system calls as if a signal had come. The node
// then sends the thread to the agent, which makes the rest of the call and returns in its place.
// That needs no tracer, so it also works if the daemon dies meanwhile.

#include <sys/syscall.h>

#include <cstdint>

// The program expects a system call to leave its vector registers alone.
#define KEEPS_VECTORS __attribute__((target("general-regs-only")))

namespace pagelend::job {

/// What the rest of a system call is made of.
struct CallShape {
  enum class Data : uint8_t { none, count, buffer, vector, message };
  enum class Timeout : uint8_t { none, milliseconds, timespec, receiving, sending };

  Data data = Data::none;
  /// The last two are options of a socket, which is the first argument.
  Timeout timeout = Timeout::none;
  /// The argument that has the data or the timeout.
  int place = 0;
  /// The argument with a socket's flags, if it is not 0.
  int flags_place = 0;
};

KEEPS_VECTORS constexpr CallShape shape_of(long number) {
  using Data = CallShape::Data;
  using Timeout = CallShape::Timeout;
  // clang-format off
  switch (number) {
    case SYS_write: return {Data::buffer, Timeout::sending, 1};
    case SYS_writev: return {Data::vector, Timeout::sending, 1};
    case SYS_sendto: return {Data::buffer, Timeout::sending, 1, 3};
    case SYS_sendmsg: return {Data::message, Timeout::sending, 1, 2};
    case SYS_read: return {Data::buffer, Timeout::receiving, 1};
    case SYS_readv: return {Data::vector, Timeout::receiving, 1};
    case SYS_recvfrom: return {Data::buffer, Timeout::receiving, 1, 3};
    case SYS_recvmsg: return {Data::message, Timeout::receiving, 1, 2};
    case SYS_getrandom: return {Data::buffer, Timeout::none, 0};
    case SYS_accept: case SYS_accept4: case SYS_recvmmsg: return {Data::none, Timeout::receiving};
    case SYS_connect: case SYS_sendmmsg: return {Data::none, Timeout::sending};
    case SYS_sendfile: return {Data::count, Timeout::sending, 3};
    case SYS_copy_file_range: return {Data::count, Timeout::none, 4};
    case SYS_epoll_wait: case SYS_epoll_pwait: return {Data::none, Timeout::milliseconds, 3};
    case SYS_epoll_pwait2: case SYS_semtimedop: return {Data::none, Timeout::timespec, 3};
    case SYS_rt_sigtimedwait: return {Data::none, Timeout::timespec, 2};
    case SYS_io_getevents: return {Data::none, Timeout::timespec, 4};
    default: return {};
  }
  // clang-format on
}

}  // namespace pagelend::job

namespace pagelend::agent {

struct SystemCall {
  long number;
  long arguments[6];

  /// One of its arguments limits its wait.
  bool is_timed() const {
    using Timeout = job::CallShape::Timeout;
    const job::CallShape shape = job::shape_of(number);
    if (shape.timeout == Timeout::milliseconds) return static_cast<int>(arguments[shape.place]) > 0;
    return shape.timeout == Timeout::timespec && arguments[shape.place] != 0;
  }
};

/// Makes a call that `is_timed`, and notes when it began, so that no stop makes it longer.
long make_timed_call(const SystemCall& call);

}  // namespace pagelend::agent

/// The node has the kernel restart the call with the thread's address just behind the first
/// instruction here, which is as long as `syscall`. So the thread begins with that instruction,
/// unless a signal's handler runs first, and the call is rightly over.
///
/// It uses the two registers that any call spoils. rcx is where the call returns. r11 is the count
/// of bytes so far, which is 0 if the call has given EINTR.
extern "C" __attribute__((visibility("hidden"))) void pagelend_finish_stopped_call();
