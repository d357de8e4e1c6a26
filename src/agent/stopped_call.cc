#include "agent/stopped_call.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/uio.h>

#include <cerrno>
#include <ctime>

#include "agent/libc.h"
#include "agent/system.h"

namespace pagelend::agent {

struct Outcome {
  /// The call's result, or what the node has put in r11.
  long value;
  long was_stopped;
};

extern "C" __attribute__((visibility("hidden"))) Outcome pagelend_try_call(const SystemCall* call);

// It takes about 500 bytes of the thread's stack, which even a goroutine has to spare.
// A call that is stopped again comes back to its first frame, so the stack does not grow.
asm(R"(
    .text
    .globl pagelend_finish_stopped_call, pagelend_try_call
    .hidden pagelend_finish_stopped_call, pagelend_try_call
    .type pagelend_finish_stopped_call, @function
pagelend_finish_stopped_call:
    .cfi_startproc
    .cfi_def_cfa %rsp, 0
    .cfi_register %rip, %rcx
    .byte 0xeb, 2f - 1f
1:  test %r11, %r11
    cmovg %r11, %rax
    jmp *%rcx
2:  cmp .Lown_return(%rip), %rcx
    je .Lstopped_again
    lea -128(%rsp), %rsp
    .cfi_adjust_cfa_offset 128
    push %rcx
    .cfi_adjust_cfa_offset 8
    .cfi_rel_offset %rip, 0
    push %rbp
    .cfi_adjust_cfa_offset 8
    .cfi_rel_offset %rbp, 0
    mov %rsp, %rbp
    .cfi_def_cfa_register %rbp
    .irp register, r9, r8, r10, rdx, rsi, rdi, rax
    push %\register
    .endr
    mov %rsp, %rdi
    mov %r11, %rsi
    and $-16, %rsp
    call pagelend_make_rest_of_call
    lea -48(%rbp), %rsp
    .irp register, rdi, rsi, rdx, r10, r8, r9
    pop %\register
    .endr
    pop %rbp
    .cfi_def_cfa %rsp, 136
    .cfi_restore %rbp
    pop %rcx
    .cfi_adjust_cfa_offset -8
    .cfi_register %rip, %rcx
    lea 128(%rsp), %rsp
    .cfi_adjust_cfa_offset -128
    jmp *%rcx
    .cfi_endproc
    .size pagelend_finish_stopped_call, . - pagelend_finish_stopped_call

    .type pagelend_try_call, @function
pagelend_try_call:
    .cfi_startproc
    mov (%rdi), %rax
    mov 16(%rdi), %rsi
    mov 24(%rdi), %rdx
    mov 32(%rdi), %r10
    mov 40(%rdi), %r8
    mov 48(%rdi), %r9
    mov 8(%rdi), %rdi
    syscall
.Lreturned:
    xor %edx, %edx
    ret
.Lstopped_again:
    mov %r11, %rax
    mov $1, %edx
    ret
    .cfi_endproc
    .size pagelend_try_call, . - pagelend_try_call

    .pushsection .data.rel.ro, "aw"
    .balign 8
.Lown_return:
    .quad .Lreturned
    .popsection
)");

namespace {

using job::CallShape;
using Data = CallShape::Data;
using Timeout = CallShape::Timeout;

constexpr long kSecond = 1'000'000'000;
constexpr long kReady = 0;
constexpr long kBroken = 1;
/// Values of Outcome::was_stopped.
constexpr long kByNode = 1;
constexpr long kAtEndOfPiece = 2;

// The C library's way may use vector registers.
KEEPS_VECTORS long nanoseconds_now() {
  timespec now{};
  system_call(SYS_clock_gettime, CLOCK_MONOTONIC, reinterpret_cast<long>(&now));
  return now.tv_sec * kSecond + now.tv_nsec;
}

/// A call for what remains, and the memory that its arguments point to.
class Rest {
 public:
  KEEPS_VECTORS explicit Rest(const SystemCall& whole)
      : call_(whole), shape_(job::shape_of(whole.number)) {}

  /// False if nothing remains, or the call has ended early for a reason of its own.
  KEEPS_VECTORS bool skip_bytes(size_t done) {
    long* data = &call_.arguments[shape_.place];
    if (shape_.flags_place != 0 && !takes_all(call_.arguments[shape_.flags_place])) return false;
    if (shape_.data == Data::count) {
      data[0] -= static_cast<long>(done);
      return data[0] != 0;
    }
    if (shape_.data == Data::buffer) {
      data[0] += static_cast<long>(done);
      data[1] -= static_cast<long>(done);
      return data[1] > 0;
    }
    if (shape_.data == Data::vector) {
      message_.msg_iov = reinterpret_cast<iovec*>(data[0]);
      message_.msg_iovlen = static_cast<unsigned>(data[1]);
      const bool remains = skip_in_message(done);
      data[0] = reinterpret_cast<long>(message_.msg_iov);
      data[1] = static_cast<long>(message_.msg_iovlen);
      return remains;
    }
    // Control data that is sent has gone with the first byte. What is received ends the call.
    const auto* whole = reinterpret_cast<const msghdr*>(data[0]);
    if (shape_.timeout == Timeout::receiving && whole->msg_control != nullptr) return false;
    message_.msg_iov = whole->msg_iov;
    message_.msg_iovlen = whole->msg_iovlen;
    data[0] = reinterpret_cast<long>(&message_);
    return skip_in_message(done);
  }

  /// A call that has moved bytes ends at any signal, and leaves an error to the next. A new one
  /// would not, so it is made only once it can move some itself. False if it is over instead.
  KEEPS_VECTORS bool await_progress(long waited) {
    if (shape_.timeout == Timeout::none) return true;
    return (system_call(SYS_fcntl, call_.arguments[0], F_GETFL) & O_NONBLOCK) == 0 &&
           await_file(has_socket_timeout(waited)) == kReady;
  }

  /// Gives 0, or the call's error if it is over.
  KEEPS_VECTORS long skip_time(long waited) {
    long& argument = call_.arguments[shape_.place];
    if (waited == 0 || shape_.timeout == Timeout::none) return 0;
    if (shape_.timeout == Timeout::milliseconds) {
      const long left = static_cast<int>(argument) - waited / 1'000'000;
      if (static_cast<int>(argument) > 0) argument = left > 0 ? left : 0;
    } else if (shape_.timeout == Timeout::timespec) {
      if (argument != 0) argument = shorten(*reinterpret_cast<const timespec*>(argument), waited);
    } else {
      // No argument shortens a socket's timeout.
      const long state = has_socket_timeout(waited) ? await_file(true) : kReady;
      if (state < 0) return state;
    }
    return 0;
  }

  /// Having got through a first piece counts as a stop, since the others are still to come.
  KEEPS_VECTORS Outcome make() const {
    const Outcome outcome = pagelend_try_call(&call_);
    const bool ends_piece =
        piece_.iov_len > 0 && outcome.value == static_cast<long>(piece_.iov_len);
    return {outcome.value, ends_piece ? kAtEndOfPiece : outcome.was_stopped};
  }

 private:
  template <class Value>
  KEEPS_VECTORS void ask_socket(int option, Value& value) const {
    socklen_t bytes = sizeof value;
    system_call(SYS_getsockopt, call_.arguments[0], SOL_SOCKET, option,
                reinterpret_cast<long>(&value), reinterpret_cast<long>(&bytes));
  }

  /// Notes what is left of it.
  KEEPS_VECTORS bool has_socket_timeout(long waited) {
    timeval limit{};
    ask_socket(shape_.timeout == Timeout::sending ? SO_SNDTIMEO : SO_RCVTIMEO, limit);
    shorten({limit.tv_sec, limit.tv_usec * 1000}, waited);
    return (limit.tv_sec | limit.tv_usec) != 0;
  }

  /// Gives kReady, kBroken, -EAGAIN or -EINTR. After a stop, the kernel restarts ppoll with what
  /// remains.
  KEEPS_VECTORS long await_file(bool has_timeout) {
    pollfd file{static_cast<int>(call_.arguments[0]),
                shape_.timeout == Timeout::sending ? short{POLLOUT} : short{POLLIN}};
    const long ready = system_call(SYS_ppoll, reinterpret_cast<long>(&file), 1,
                                   has_timeout ? reinterpret_cast<long>(&left_) : 0);
    if (ready == 0) return -EAGAIN;
    if (ready == -EINTR) return ready;
    return (file.revents & POLLERR) != 0 ? kBroken : kReady;
  }

  KEEPS_VECTORS bool takes_all(long flags) const {
    if ((flags & (MSG_DONTWAIT | MSG_PEEK | MSG_OOB | MSG_FASTOPEN | MSG_ZEROCOPY)) != 0)
      return false;
    if (shape_.timeout == Timeout::sending) return true;
    int type = 0;
    if ((flags & MSG_WAITALL) != 0) ask_socket(SO_TYPE, type);
    return type == SOCK_STREAM;
  }

  // The program's own vector must not change, so a part that has been begun is a piece by itself.
  KEEPS_VECTORS bool skip_in_message(size_t done) {
    iovec*& part = message_.msg_iov;
    for (; message_.msg_iovlen > 0 && done >= part->iov_len; --message_.msg_iovlen) {
      done -= part++->iov_len;
    }
    if (message_.msg_iovlen == 0 || done == 0) return message_.msg_iovlen > 0;
    piece_ = {static_cast<char*>(part->iov_base) + done, part->iov_len - done};
    part = &piece_;
    message_.msg_iovlen = 1;
    return true;
  }

  KEEPS_VECTORS long shorten(const timespec& whole, long waited) {
    left_ = {whole.tv_sec - waited / kSecond, whole.tv_nsec - waited % kSecond};
    if (left_.tv_nsec < 0) left_ = {left_.tv_sec - 1, left_.tv_nsec + kSecond};
    if (left_.tv_sec < 0) left_ = {};
    return reinterpret_cast<long>(&left_);
  }

  SystemCall call_;
  CallShape shape_;
  msghdr message_{};
  iovec piece_{};
  timespec left_{};
};

/// `done` bytes have been moved, and the present wait began at `began`, just now.
KEEPS_VECTORS long make_rest(const SystemCall* call, long done, long began) {
  long waited = 0;
  Outcome outcome{0, kByNode};
  for (;;) {
    Rest rest(*call);
    if (done > 0 && !rest.skip_bytes(done)) return done;
    if (done > 0 && outcome.was_stopped == kByNode && !rest.await_progress(waited)) return done;
    const long error = done > 0 ? 0 : rest.skip_time(waited);
    outcome = error == 0 ? rest.make() : Outcome{error, 0};
    if (outcome.was_stopped == 0) break;
    done += outcome.value;
    const long now = nanoseconds_now();
    if (outcome.value > 0) began = now;
    waited = now - began;
  }
  if (done > 0) return outcome.value > 0 ? done + outcome.value : done;
  const bool is_connecting =
      call->number == SYS_connect && (outcome.value == -EALREADY || outcome.value == -EAGAIN);
  return is_connecting ? -EINPROGRESS : outcome.value;
}

}  // namespace

// Nothing tells how long such a call had waited before its first stop, so time counts from then.
extern "C" KEEPS_VECTORS __attribute__((used)) long pagelend_make_rest_of_call(
    const SystemCall* call, long done) {
  return make_rest(call, done, nanoseconds_now());
}

long make_timed_call(const SystemCall& call) {
  static constinit Found<decltype(clock_gettime), find_in_libc> libc_clock("clock_gettime");
  timespec now{};
  libc_clock.get()(CLOCK_MONOTONIC, &now);
  return make_rest(&call, 0, now.tv_sec * kSecond + now.tv_nsec);
}

}  // namespace pagelend::agent
