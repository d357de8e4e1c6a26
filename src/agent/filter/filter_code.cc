#include "agent/filter/filter_code.h"

#include <linux/audit.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/shm.h>

#include "agent/base/system.h"
#include "agent/filter/rings.h"
#include "agent/scouts/runner.h"

namespace pagelend::agent {
namespace {

/// madvise, as `int $0x80` calls it. The other calls here have one number, but for mremap.
constexpr uint32_t kMadviseOf32Bits = 219;
/// The x32 interface adds it to the usual numbers.
constexpr uint32_t kX32Bit = 0x40000000;
constexpr uint32_t kAllow = SECCOMP_RET_ALLOW;

constexpr uint32_t refuse(uint32_t error) { return SECCOMP_RET_ERRNO | error; }
constexpr uint32_t low_of(uint32_t argument) {
  return offsetof(seccomp_data, args) + argument * sizeof(uint64_t);
}
constexpr uint32_t high_of(uint32_t argument) { return low_of(argument) + sizeof(uint32_t); }

/// A filter answers EALREADY to an madvise that has this in the place of the password.
constexpr uint32_t name_of(Filter filter) { return kPassword + 1 + static_cast<uint32_t>(filter); }

/// Classic BPF. The kernel remembers which calls pass on their number alone, and does not run it
/// for those.
class Code {
 public:
  void add(uint16_t operation, uint32_t value = 0) {
    steps_[count_++] = BPF_STMT(operation, value);
  }
  void load(uint32_t offset) { add(BPF_LD | BPF_W | BPF_ABS, offset); }
  void load_number() {
    load(offsetof(seccomp_data, nr));
    add(BPF_ALU | BPF_AND | BPF_K, ~kX32Bit);
  }
  void answer(uint32_t action) { add(BPF_RET | BPF_K, action); }

  /// Runs what `then` adds only if the loaded word passes the test.
  void when(uint16_t test, uint32_t value, const auto& then) {
    sock_filter& jump = steps_[count_];
    add(BPF_JMP | test, value);
    const uint16_t start = count_;
    then();
    jump.jf = static_cast<uint8_t>(count_ - start);
  }
  void unless(uint16_t test, uint32_t value, const auto& then) {
    sock_filter& jump = steps_[count_];
    when(test, value, then);
    std::swap(jump.jt, jump.jf);
  }
  void when_equal(uint32_t value, const auto& then) { when(BPF_JEQ | BPF_K, value, then); }
  void answer_if(uint32_t value, uint32_t action) {
    when_equal(value, [&] { answer(action); });
  }
  /// The same if the word at `offset` passes the test against that at `other`.
  void compare(uint32_t offset, uint16_t test, uint32_t other, const auto& then) {
    load(other);
    add(BPF_MISC | BPF_TAX);
    load(offset);
    when(test | BPF_X, 0, then);
  }

  sock_fprog program() { return {count_, steps_.data()}; }

 private:
  std::array<sock_filter, 192> steps_{};
  uint16_t count_ = 0;
};

void refuse_advice(Code& code, std::initializer_list<uint32_t> kinds) {
  const auto check = [&](uint32_t argument) {
    code.load(low_of(argument));
    for (const uint32_t kind : kinds) code.answer_if(kind, refuse(EINVAL));
    code.answer(kAllow);
  };
  code.load_number();
  code.when_equal(SYS_process_madvise, [&] { check(3); });
  code.load(offsetof(seccomp_data, arch));
  code.when_equal(AUDIT_ARCH_I386, [&] {
    code.load_number();
    code.when_equal(kMadviseOf32Bits, [&] { check(2); });
    code.answer(kAllow);
  });
  code.load_number();
  code.when_equal(SYS_madvise, [&] {
    code.load(low_of(3));
    code.answer_if(kPassword, kAllow);
    check(2);
  });
}

void refuse_rings(Code& code) {
  code.load_number();
  code.when_equal(SYS_pidfd_getfd, [&] {
    code.load(low_of(3));
    code.answer_if(kPassword, kAllow);
    code.answer(refuse(EPERM));
  });
  code.when_equal(SYS_io_uring_setup, [&] {
    code.load(low_of(1));
    code.add(BPF_ALU | BPF_AND | BPF_K, 7);
    code.answer_if(RingRequest::kMisalignment, kAllow);
    code.answer(refuse(ENOSYS));
  });
}

// For shmat. A segment that starts further below would need more than a terabyte.
void refuse_segment_at(Code& code, Range addresses) {
  code.load(low_of(3));
  code.answer_if(kPassword, kAllow);
  code.load(high_of(1));
  code.when(BPF_JGE | BPF_K, addresses.end >> 32U, [&] { code.answer(kAllow); });
  code.when(BPF_JGE | BPF_K, (addresses.start - (uintptr_t{1} << 40U)) >> 32U,
            [&] { code.answer(refuse(EINVAL)); });
  code.answer(kAllow);
}

// The kernel reports no such replacement, and a runner would go on storing there.
void refuse_segments_over_runners(Code& code) {
  code.load_number();
  code.when_equal(SYS_shmat, [&] {
    code.load(low_of(2));
    code.when(BPF_JSET | BPF_K, SHM_REMAP, [&] { refuse_segment_at(code, Runner::kAddresses); });
  });
}

// It counts in units of 4 GiB, and so errs by up to two of them below the arena. A range that
// covers all of it passes: sanitizers close their gaps so as they start. A null address is no hint.
void when_in_arena(Code& code, uint32_t address, uint32_t bytes, const auto& then) {
  constexpr uint32_t kStart = job::kArena.start >> 32U;
  constexpr uint32_t kEnd = job::kArena.end >> 32U;
  code.load(high_of(address));
  code.unless(BPF_JGE | BPF_K, kEnd, [&] {
    code.when(BPF_JGE | BPF_K, kStart, then);
    code.add(BPF_MISC | BPF_TAX);
    code.load(low_of(address));
    code.add(BPF_ALU | BPF_OR | BPF_X);
    code.unless(BPF_JEQ | BPF_K, 0, [&] {
      code.load(high_of(bytes));
      code.add(BPF_ALU | BPF_ADD | BPF_X);
      code.unless(BPF_JGE | BPF_K, kEnd, [&] { code.when(BPF_JGE | BPF_K, kStart - 1, then); });
    });
  });
}

// For mremap.
void allow_unless_growing(Code& code) {
  const auto allow = [&] { code.answer(kAllow); };
  code.compare(high_of(1), BPF_JGT, high_of(2), allow);
  code.compare(high_of(1), BPF_JEQ, high_of(2),
               [&] { code.compare(low_of(1), BPF_JGE, low_of(2), allow); });
}

void refuse_mapping_in_arena(Code& code) {
  const auto lack_memory = [&] { code.answer(refuse(ENOMEM)); };
  code.load(offsetof(seccomp_data, arch));
  code.answer_if(AUDIT_ARCH_I386, kAllow);
  code.load_number();
  code.when_equal(SYS_mmap, [&] {
    code.load(high_of(4));
    code.answer_if(kPassword, kAllow);
    when_in_arena(code, 0, 1, [&] {
      code.load(low_of(3));
      code.when(BPF_JSET | BPF_K, MAP_FIXED_NOREPLACE, [&] { code.answer(refuse(EEXIST)); });
      lack_memory();
    });
    code.answer(kAllow);
  });
  code.when_equal(SYS_mremap, [&] {
    code.load(low_of(5));
    code.answer_if(kPassword, kAllow);
    code.load(low_of(3));
    code.when(BPF_JSET | BPF_K, MREMAP_FIXED | MREMAP_DONTUNMAP, [&] {
      when_in_arena(code, 0, 1, lack_memory);
      when_in_arena(code, 4, 2, lack_memory);
      code.answer(kAllow);
    });
    allow_unless_growing(code);
    when_in_arena(code, 0, 2, lack_memory);
    code.answer(kAllow);
  });
  code.when_equal(SYS_shmat, [&] { refuse_segment_at(code, job::kArena); });
}

// Such a page stays, and may be written as soon as a shard has read the event. If it were evicted
// before the node has heard that, the new bytes would be discarded. The kernel need not free it.
void ignore_lazy_frees_in_arena(Code& code) {
  code.load_number();
  code.when_equal(SYS_process_madvise, [&] {
    code.load(low_of(3));
    code.answer_if(MADV_FREE, refuse(EINVAL));
    code.answer(kAllow);
  });
  code.when_equal(SYS_madvise, [&] {
    code.load(low_of(3));
    code.answer_if(kPassword, kAllow);
    code.load(low_of(2));
    code.when_equal(MADV_FREE, [&] { when_in_arena(code, 0, 1, [&] { code.answer(refuse(0)); }); });
  });
}

// musl measures the main stack by trying to make one page after another into two, for as long as
// that gives ENOMEM. It gets the kernel's answer where stacks are, and one that stops it elsewhere.
void spare_probe_of_stack(Code& code) {
  code.load(low_of(3));
  code.when_equal(0, [&] {
    code.load(low_of(2));
    code.when_equal(2 * kOsPageBytes, [&] {
      code.load(high_of(0));
      code.when(BPF_JGE | BPF_K, job::kWithoutRawGrowth.end >> 32U, [&] { code.answer(kAllow); });
      code.answer(refuse(EAGAIN));
    });
  });
}

void refuse_growth(Code& code) {
  code.load(offsetof(seccomp_data, arch));
  code.answer_if(AUDIT_ARCH_I386, kAllow);
  code.load_number();
  code.when_equal(SYS_mremap, [&] {
    code.load(low_of(5));
    code.answer_if(kPassword, kAllow);
    allow_unless_growing(code);
    spare_probe_of_stack(code);
    code.answer(refuse(ENOMEM));
  });
}

void refuse_moves(Code& code) {
  constexpr uint32_t kMremapOf32Bits = 163;
  const auto check = [&] {
    code.load(low_of(5));
    code.answer_if(kPassword, kAllow);
    code.load(low_of(3));
    code.when(BPF_JSET | BPF_K, MREMAP_FIXED | MREMAP_DONTUNMAP,
              [&] { code.answer(refuse(ENOMEM)); });
    code.when(BPF_JSET | BPF_K, MREMAP_MAYMOVE, [&] {
      allow_unless_growing(code);
      code.answer(refuse(ENOMEM));
    });
  };
  code.load(offsetof(seccomp_data, arch));
  code.when_equal(AUDIT_ARCH_I386, [&] {
    code.load_number();
    code.when_equal(kMremapOf32Bits, check);
    code.answer(kAllow);
  });
  code.load_number();
  code.when_equal(SYS_mremap, check);
}

void ignore_core_limits(Code& code) {
  const auto answer_if_null = [&](uint32_t argument, uint32_t action) {
    code.load(low_of(argument));
    code.when_equal(0, [&] {
      code.load(high_of(argument));
      code.answer_if(0, action);
    });
  };
  code.load(offsetof(seccomp_data, arch));
  code.answer_if(AUDIT_ARCH_I386, kAllow);
  code.load_number();
  code.when_equal(SYS_setrlimit, [&] {
    code.load(low_of(0));
    code.answer_if(RLIMIT_CORE, refuse(0));
    code.answer(kAllow);
  });
  code.when_equal(SYS_prlimit64, [&] {
    code.load(low_of(5));
    code.answer_if(kPassword, kAllow);
    answer_if_null(2, kAllow);
    code.load(low_of(0));
    code.when(BPF_JGT | BPF_K, 0, [&] { code.answer(kAllow); });
    code.load(low_of(1));
    code.when_equal(RLIMIT_CORE, [&] {
      answer_if_null(3, refuse(0));
      code.answer(refuse(EPERM));
    });
  });
}

}  // namespace

bool install(Filter filter) {
  Code code;
  code.load_number();
  code.when_equal(SYS_madvise, [&] {
    code.load(low_of(3));
    code.answer_if(name_of(filter), refuse(EALREADY));
  });
  switch (filter) {
    case Filter::guards_and_rings:
      refuse_rings(code);
      refuse_advice(code, {kInstallGuard});
      break;
    case Filter::fork_advice:
      refuse_advice(code, {MADV_DONTFORK, MADV_DOFORK, MADV_WIPEONFORK, MADV_KEEPONFORK});
      refuse_segments_over_runners(code);
      break;
    case Filter::growth:
      refuse_growth(code);
      break;
    case Filter::core_limit:
      ignore_core_limits(code);
      break;
    case Filter::moves:
      refuse_moves(code);
      break;
    case Filter::arena:
      refuse_mapping_in_arena(code);
      ignore_lazy_frees_in_arena(code);
      break;
    case Filter::no_runners:
      break;
  }
  code.answer(kAllow);
  const sock_fprog program = code.program();
  return sys(SYS_seccomp, SECCOMP_SET_MODE_FILTER,
             SECCOMP_FILTER_FLAG_TSYNC | SECCOMP_FILTER_FLAG_SPEC_ALLOW, &program) == 0;
}

bool is_in_force(Filter filter) {
  return pass_filter(SYS_madvise, 0, 0, MADV_DONTNEED, name_of(filter)) == -EALREADY;
}

}  // namespace pagelend::agent
