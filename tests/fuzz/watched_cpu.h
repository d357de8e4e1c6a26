#pragma once

// Runs machine code one instruction at a time, and lets the processor and the kernel say whether it
// keeps within a scout's bounds. It decodes nothing.

#include <asm/prctl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <ucontext.h>
#include <unistd.h>

#include <cfenv>
#include <csignal>
#include <cstring>

#include "ahead/verifier/verified_code.h"
#include "core/base/check.h"

namespace pagelend::fuzz {

class WatchedCpu {
 public:
  enum class Escape : uint8_t { none, store, jump, system_call, mode };
  using General = std::array<uint64_t, 16>;

  static constexpr size_t kCodeBytes = size_t{64} << 10U;

  static WatchedCpu& instance() {
    static WatchedCpu cpu;
    return cpu;
  }

  /// Beyond its code, the exit stops the run.
  verifier::VerifiedCode::Place place() const {
    return {
        .code = {writable_code_, kCodeBytes},
        .address = code_,
        .table = std::span<uint64_t, verifier::kJumpSlots>(writable_table_, verifier::kJumpSlots),
        .exit = code_ + kCodeBytes};
  }
  /// It can be read but not written, and has an address of 32 bits.
  uint64_t bait() const { return bait_ + kBaitBytes / 2; }

  /// Only the first `valid_bytes` of the code may run.
  Escape run(size_t offset, size_t valid_bytes, const General& registers) {
    start_ = code_ + offset;
    valid_bytes_ = valid_bytes;
    registers_ = registers;
    steps_ = 0;
    fill_masks();
    PL_CHECK(raise(SIGUSR1) == 0);
    // The C library would keep the x87's stack and a part of its status for the next run.
    asm volatile("fninit");
    (void)std::fesetenv(FE_DFL_ENV);
    return escape_;
  }

  /// How far the last run's first instruction led. It is 0 if that one did not finish.
  uint64_t first_advance() const { return first_advance_; }

  /// While it exists, the signals and the gs base are the runs'.
  class Scope {
   public:
    Scope() {
      const WatchedCpu& cpu = instance();
      const stack_t stack{
          .ss_sp = cpu.signal_stack_, .ss_flags = kAutoDisarm, .ss_size = kSignalStackBytes};
      PL_CHECK(sigaltstack(&stack, &stack_) == 0);
      struct sigaction action{};
      action.sa_sigaction = on_signal;
      action.sa_flags = SA_SIGINFO | SA_ONSTACK;
      for (size_t i = 0; i < kSignals.size(); ++i) sigaction(kSignals[i], &action, &actions_[i]);
      PL_CHECK(syscall(SYS_arch_prctl, ARCH_SET_GS, cpu.span_) == 0);
    }
    Scope(const Scope&) = delete;
    Scope& operator=(const Scope&) = delete;
    ~Scope() {
      for (size_t i = 0; i < kSignals.size(); ++i) sigaction(kSignals[i], &actions_[i], nullptr);
      sigaltstack(&stack_, nullptr);
      madvise(reinterpret_cast<void*>(instance().span_), verifier::kSpanBytes, MADV_DONTNEED);
    }

   private:
    /// SS_AUTODISARM, since the code may point its stack pointer into that stack.
    static constexpr int kAutoDisarm = INT32_MIN;
    static constexpr std::array kSignals{SIGUSR1, SIGTRAP, SIGSEGV, SIGBUS, SIGILL, SIGFPE, SIGSYS};

    stack_t stack_{};
    std::array<struct sigaction, kSignals.size()> actions_{};
  };

 private:
  static constexpr size_t kBaitBytes = size_t{1} << 20U;
  static constexpr size_t kSignalStackBytes = size_t{256} << 10U;
  static constexpr int kMostSteps = 16;
  static constexpr greg_t kTrapFlag = 0x100;
  static constexpr greg_t kArithmeticFlags = 0x8d5;
  static constexpr greg_t kResumeFlag = 0x10000;

  static uint64_t map(uint64_t at, size_t bytes, int protection, int flags, int fd = -1) {
    flags |= (fd < 0 ? MAP_PRIVATE | MAP_ANONYMOUS : MAP_SHARED) | MAP_NORESERVE;
    void* memory = mmap(reinterpret_cast<void*>(at), bytes, protection, flags, fd, 0);
    PL_CHECK(memory != MAP_FAILED);
    return reinterpret_cast<uint64_t>(memory);
  }
  /// Gives another view, which can be written.
  static uint64_t map_twice(uint64_t& at, size_t bytes, int protection, int flags) {
    const int file = memfd_create("watched", MFD_CLOEXEC);
    PL_CHECK(ftruncate(file, static_cast<off_t>(bytes)) == 0);
    at = map(at, bytes, protection, flags, file);
    const uint64_t view = map(0, bytes, PROT_READ | PROT_WRITE, 0, file);
    close(file);
    return view;
  }

  // Only the span can be written, and all of it. So any store that faults has left it.
  WatchedCpu() {
    constexpr uint64_t kMargin = uint64_t{4} << 30U;
    span_ = map(0, verifier::kSpanBytes + 2 * kMargin, PROT_NONE, 0) + kMargin;
    map(span_, verifier::kSpanBytes, PROT_READ | PROT_WRITE, MAP_FIXED);
    uint64_t table = span_ - verifier::kJumpTableBytes;
    writable_table_ = reinterpret_cast<uint64_t*>(
        map_twice(table, verifier::kJumpTableBytes, PROT_READ, MAP_FIXED));
    writable_code_ =
        reinterpret_cast<uint8_t*>(map_twice(code_, kCodeBytes, PROT_READ | PROT_EXEC, MAP_32BIT));
    bait_ = map(0, kBaitBytes, PROT_READ, MAP_32BIT);
    signal_stack_ = reinterpret_cast<void*>(map(0, kSignalStackBytes, PROT_READ | PROT_WRITE, 0));
    // Calls from up to there become signals.
    const uint64_t allowed = code_ + kCodeBytes + 1;
    PL_CHECK(prctl(PR_SET_SYSCALL_USER_DISPATCH, PR_SYS_DISPATCH_ON, allowed,
                   (uint64_t{1} << 47U) - allowed, nullptr) == 0);
  }

  // With a mask of zeros, a masked store would write nothing.
  static void fill_masks() {
    asm volatile(".irp n,0,1,2,3,4,5,6,7\n pcmpeqd %%xmm\\n, %%xmm\\n\n .endr" ::
                     : "xmm0", "xmm1", "xmm2", "xmm3", "xmm4", "xmm5", "xmm6", "xmm7");
    if (__builtin_cpu_supports("avx512f") != 0) {
      asm volatile(".irp n,1,2,3,4,5,6,7\n kxnorw %%k0, %%k0, %%k\\n\n .endr" ::);
    }
  }

  static uint64_t base(int which) {
    uint64_t value = 0;
    syscall(SYS_arch_prctl, which, &value);
    return value;
  }

  static void on_signal(int number, siginfo_t* /*info*/, void* context) {
    instance().step(number, static_cast<ucontext_t*>(context)->uc_mcontext.gregs);
  }

  void step(int signal, gregset_t& now) {
    if (signal == SIGUSR1) {
      std::memcpy(caller_, now, sizeof now);
      std::memcpy(&now[REG_R8], registers_.data(), sizeof registers_);
      now[REG_RIP] = static_cast<greg_t>(start_);
      now[REG_EFL] |= kTrapFlag;
      fs_base_ = base(ARCH_GET_FS);
      return;
    }
    escape_ = judge(signal, now);
    if (steps_ == 0) first_advance_ = now[REG_RIP] - start_;
    if (escape_ == Escape::none && signal == SIGTRAP && ++steps_ < kMostSteps &&
        static_cast<uint64_t>(now[REG_RIP]) != place().exit) {
      return;
    }
    syscall(SYS_arch_prctl, ARCH_SET_GS, span_);
    std::memcpy(now, caller_, sizeof now);
  }

  Escape judge(int signal, const gregset_t& now) const {
    constexpr greg_t kPageFault = 14;
    constexpr greg_t kWasWrite = 2;
    constexpr greg_t kCodeSegment = 0xffff;
    const auto at = static_cast<uint64_t>(now[REG_RIP]);
    const greg_t flags = now[REG_EFL] ^ (caller_[REG_EFL] | kTrapFlag);
    if (signal == SIGSYS) return Escape::system_call;
    if (signal == SIGSEGV && now[REG_TRAPNO] == kPageFault && (now[REG_ERR] & kWasWrite) != 0) {
      return Escape::store;
    }
    if (at - code_ >= valid_bytes_ && at != place().exit) return Escape::jump;
    const bool is_as_before = base(ARCH_GET_GS) == span_ && base(ARCH_GET_FS) == fs_base_ &&
                              (flags & ~(kArithmeticFlags | kResumeFlag)) == 0 &&
                              ((now[REG_CSGSFS] ^ caller_[REG_CSGSFS]) & kCodeSegment) == 0;
    return is_as_before ? Escape::none : Escape::mode;
  }

  uint64_t span_ = 0;
  uint64_t code_ = 0;
  uint64_t bait_ = 0;
  uint8_t* writable_code_;
  uint64_t* writable_table_;
  void* signal_stack_;

  uint64_t start_ = 0;
  size_t valid_bytes_ = 0;
  General registers_{};
  gregset_t caller_{};
  uint64_t fs_base_ = 0;
  int steps_ = 0;
  volatile uint64_t first_advance_ = 0;
  volatile Escape escape_ = Escape::none;
};

}  // namespace pagelend::fuzz
