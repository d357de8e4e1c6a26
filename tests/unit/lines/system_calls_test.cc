#include "heap/link/system_calls.h"

#include <gtest/gtest.h>
#include <sys/syscall.h>
#include <xbyak/xbyak.h>

#include <functional>

namespace pagelend::lines {
namespace {

using namespace Xbyak::util;  // NOLINT(google-build-using-namespace)
using Code = Xbyak::CodeGenerator;

bool is_risky(const std::function<void(Code&)>& write) {
  Code code;
  code.ret();
  write(code);
  code.ret();
  const std::span bytes(code.getCode(), code.getSize());
  return may_make(Calls::protecting, bytes, bytes);
}

bool is_risky_call(int number) {
  return is_risky([number](Code& code) {
    code.mov(eax, number);
    code.mov(edi, SYS_mprotect);
    code.syscall();
  });
}

TEST(SystemCalls, EachSearchFindsItsOwnCalls) {
  const auto is_found = [](Calls calls, int number) {
    Code code;
    code.mov(eax, number);
    code.syscall();
    const std::span bytes(code.getCode(), code.getSize());
    return may_make(calls, bytes, bytes);
  };
  EXPECT_TRUE(is_found(Calls::signalling, SYS_rt_sigaction));
  EXPECT_TRUE(is_found(Calls::signalling, SYS_clone));
  EXPECT_FALSE(is_found(Calls::signalling, SYS_mmap));
  EXPECT_TRUE(is_found(Calls::remapping, SYS_mmap));
  EXPECT_FALSE(is_found(Calls::remapping, SYS_rt_sigaction));
  for (int number = 0; number < 512; ++number) {
    const bool mprotects = number == SYS_mprotect || number == SYS_pkey_mprotect;
    const bool signals = number == SYS_rt_sigaction || number == SYS_clone || number == SYS_clone3;
    EXPECT_EQ(is_found(Calls::mprotecting, number), mprotects) << number;
    EXPECT_EQ(is_found(Calls::signalling, number), signals) << number;
    EXPECT_EQ(is_found(Calls::hindering, number), mprotects || signals) << number;
  }
}

TEST(SystemCalls, ACallBelongsToThePartInWhichItStarts) {
  Code code;
  code.nop(40);
  code.mov(eax, SYS_mprotect);
  const size_t call = code.getSize();
  code.syscall();
  code.nop(40);
  const std::span bytes(code.getCode(), code.getSize());
  for (size_t cut = 0; cut <= bytes.size(); ++cut) {
    EXPECT_EQ(may_make(Calls::hindering, bytes, bytes.first(cut)), call < cut) << cut;
    EXPECT_EQ(may_make(Calls::hindering, bytes, bytes.subspan(cut)), call >= cut) << cut;
  }
}

TEST(SystemCalls, AreJudgedByTheirNumbers) {
  for (const int number : {SYS_mprotect, SYS_pkey_mprotect, SYS_mmap, SYS_mremap, SYS_madvise}) {
    EXPECT_TRUE(is_risky_call(number)) << number;
  }
  for (const int number : {SYS_futex, SYS_read}) {
    EXPECT_FALSE(is_risky_call(number)) << number;
  }
}

TEST(SystemCalls, AWrapperMayMakeAny) {
  EXPECT_TRUE(is_risky([](Code& code) {
    code.mov(rax, rdi);
    code.syscall();
  }));
  EXPECT_TRUE(is_risky([](Code& code) {
    code.mov(eax, code.dword[rdi]);
    code.syscall();
  }));
}

TEST(SystemCalls, AWrapperMayMakeAnyWhateverComesBeforeIt) {
  const std::function<void(Code&, const Xbyak::Label&)> endings[] = {
      [](Code& code, const Xbyak::Label& /*wrapper*/) { code.ud2(); },
      [](Code& code, const Xbyak::Label& /*wrapper*/) { code.hlt(); },
      [](Code& code, const Xbyak::Label& wrapper) { code.jmp(wrapper); }};
  for (const auto& end : endings) {
    for (const Xbyak::Reg32& number : {edi, r9d}) {
      EXPECT_TRUE(is_risky([&](Code& code) {
        Xbyak::Label wrapper;
        code.mov(number, SYS_getpid);
        end(code, wrapper);
        code.L(wrapper);
        code.mov(eax, number);
        code.syscall();
      }));
    }
  }
}

TEST(SystemCalls, AWrapperMayFollowACallThatDoesNotReturn) {
  EXPECT_TRUE(is_risky([](Code& code) {
    code.mov(edi, 127);
    code.mov(eax, SYS_exit_group);
    code.syscall();
    code.mov(rax, rdi);
    code.syscall();
  }));
}

TEST(SystemCalls, ARestartableSequenceIsARisk) {
  EXPECT_TRUE(is_risky([](Code& code) {
    for (const int byte : {0x0f, 0xb9, 0x3d}) code.db(byte);
    code.dd(0x53053053);
  }));
}

TEST(SystemCalls, SettingTheThreadsBaseIsARisk) {
  for (const bool writes : {false, true}) {
    EXPECT_EQ(is_risky([writes](Code& code) {
                for (const int byte : {0xf3, 0x48, 0x0f, 0xae, writes ? 0xd0 : 0xc0}) code.db(byte);
              }),
              writes);
  }
}

TEST(SystemCalls, ANumberIsFollowedRoundALoopOnEveryWay) {
  for (const int later : {SYS_futex, SYS_mprotect}) {
    EXPECT_EQ(is_risky([later](Code& code) {
                code.mov(r8d, SYS_futex);
                const Xbyak::Label again = code.L();
                code.mov(eax, r8d);
                code.syscall();
                code.mov(r8d, later);
                code.jnz(again);
              }),
              later == SYS_mprotect);
  }
}

TEST(SystemCalls, ACallKeepsOnlyThePreservedRegisters) {
  for (const Xbyak::Reg32& name : {ebp, r8d}) {
    EXPECT_EQ(is_risky([&](Code& code) {
                code.mov(name, SYS_futex);
                code.call(rdx);
                code.mov(eax, name);
                code.syscall();
              }),
              name == r8d);
  }
}

TEST(SystemCalls, TheResultOfOneIsNoKnownNumber) {
  EXPECT_TRUE(is_risky([](Code& code) {
    code.mov(eax, SYS_futex);
    code.syscall();
    code.syscall();
  }));
}

TEST(SystemCalls, TheSameBytesInsideAnInstructionAreNone) {
  EXPECT_FALSE(is_risky([](Code& code) { code.mov(eax, 0x050f); }));
}

TEST(SystemCalls, TheSameBytesInsideATableAreNone) {
  constexpr int kNoInstruction = 0x06;
  for (const bool is_inside : {false, true}) {
    EXPECT_NE(is_risky([is_inside](Code& code) {
                code.db(kNoInstruction);
                code.syscall();
                if (is_inside) code.db(kNoInstruction);
              }),
              is_inside);
  }
}

}  // namespace
}  // namespace pagelend::lines
