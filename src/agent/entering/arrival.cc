// Where abi/entering.h brings the agent into a program that has not begun. The agent loads itself,
// and stands in for the little that it needs of the C library.

#include <sys/auxv.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstring>

#include "abi/entering.h"
#include "abi/loadable.h"
#include "agent/attaching/environment.h"
#include "agent/attaching/link.h"
#include "agent/base/libraries.h"
#include "agent/base/objects.h"
#include "agent/entering/site_calls.h"
#include "agent/entering/sites.h"
#include "agent/files/raw_reads.h"
#include "agent/hooks/hooks.h"
#include "agent/lines/lines.h"

namespace pagelend::agent {
namespace {

constinit const Elf64_auxv_t* auxiliary_vector = nullptr;
constinit std::array<char, kMaxAgentPathBytes> own_path{};
constinit bool is_valgrind = false;
constinit int own_errno = 0;
constinit void* own_break = nullptr;
/// The program seems to have no symbols, and no library but the agent.
constinit Elf64_Dyn no_entry{};
constinit link_map program_map{};
constinit link_map agent_map{};
constinit r_debug objects{};

int* errno_location() { return &own_errno; }

unsigned long auxiliary_value(unsigned long type) {
  const Elf64_auxv_t* entry = auxiliary_vector;
  while (entry->a_type != AT_NULL && entry->a_type != type) ++entry;
  return entry->a_type == AT_NULL ? 0 : entry->a_un.a_val;
}

constinit dl_phdr_info program{};

int visit_program(int (*visit)(dl_phdr_info*, size_t, void*), void* data) {
  return visit(&program, sizeof program, data);
}

void* stand_in_for(const char* name, const link_map* /*first*/) {
  const std::pair<const char*, void*> all[] = {
      {"__errno_location", reinterpret_cast<void*>(errno_location)},
      {"getauxval", reinterpret_cast<void*>(auxiliary_value)},
      {"dl_iterate_phdr", reinterpret_cast<void*>(visit_program)},
      {"__curbrk", static_cast<void*>(&own_break)},
      {"_r_debug", &objects}};
  const auto* found =
      std::ranges::find_if(all, [=](const auto& each) { return !std::strcmp(each.first, name); });
  return found != std::end(all) ? found->second : nullptr;
}

std::span<const Elf64_Phdr> parts_of(uintptr_t start) {
  const auto& header = *reinterpret_cast<const Elf64_Ehdr*>(start);
  return {reinterpret_cast<const Elf64_Phdr*>(start + header.e_phoff), header.e_phnum};
}

// It has no data yet, not even a table of addresses. Its code is replaced by the same bytes.
extern "C" [[gnu::used]] void pagelend_load_self(uintptr_t base, int file) {
  static constexpr char kFailure[] =
      "pagelend: a static program could not map the agent; see ulimit -d\n";
  const auto map = [](Range range, uint32_t access, int fd, uint64_t offset) {
    const int flags = MAP_PRIVATE | MAP_FIXED | (fd < 0 ? MAP_ANONYMOUS : 0);
    if (range.empty() || !failed(sys(SYS_mmap, range.start, range.bytes(), protection_of(access),
                                     flags, fd, offset))) {
      return;
    }
    sys(SYS_write, STDERR_FILENO, kFailure, sizeof kFailure - 1);
    sys(SYS_exit_group, job::kFailureStatus);
  };
  uintptr_t end = base;
  Elf64_Dyn* entries = nullptr;
  for (const Elf64_Phdr& part : parts_of(base)) {
    const uintptr_t start = base + part.p_vaddr;
    if (part.p_type == PT_DYNAMIC) entries = reinterpret_cast<Elf64_Dyn*>(start);
    if (part.p_type != PT_LOAD) continue;
    const Range tail{start + part.p_filesz, round_up(start + part.p_filesz, kOsPageBytes)};
    end = round_up(start + part.p_memsz, kOsPageBytes);
    map({round_down(start, kOsPageBytes), tail.end}, part.p_flags, file,
        round_down(part.p_offset, kOsPageBytes));
    map({tail.end, end}, part.p_flags, -1, 0);
    if (part.p_memsz > part.p_filesz)
      std::memset(reinterpret_cast<void*>(tail.start), 0, tail.bytes());
  }
  if (end < base + kArrivalBytes) sys(SYS_munmap, end, base + kArrivalBytes - end);
  sys(SYS_close, file);
  agent_map = {.l_addr = base, .l_ld = entries};
  relocate(agent_map, stand_in_for, nullptr);
}

// Since the `exec`, the tracer ends with a SIGCHLD. If that is blocked it would wait for the
// program, and may have swallowed another child's.
void forget_tracer(long tracer) {
  constexpr uint64_t kChild = uint64_t{1} << (SIGCHLD - 1U);
  constexpr timespec kNoWait{};
  while (sys(SYS_wait4, tracer, nullptr, __WALL, nullptr) == -EINTR) {
  }
  siginfo_t child{};
  if (sys(SYS_rt_sigtimedwait, &kChild, &child, &kNoWait, sizeof kChild) != SIGCHLD) return;
  if (child.si_pid == tracer) {
    child = {};
    sys(SYS_waitid, P_ALL, 0, &child, WEXITED | WNOHANG | WNOWAIT, nullptr);
  }
  if (child.si_signo != 0) sys(SYS_rt_sigqueueinfo, sys(SYS_getpid), SIGCHLD, &child);
}

// The program's headers lie in its first segment, at the offset that they have in its file.
dl_phdr_info find_program() {
  const uintptr_t headers = auxiliary_value(AT_PHDR);
  const std::span parts(reinterpret_cast<const Elf64_Phdr*>(headers), auxiliary_value(AT_PHNUM));
  const auto own = std::ranges::find(parts, PT_PHDR, &Elf64_Phdr::p_type);
  const auto first = std::ranges::find(parts, PT_LOAD, &Elf64_Phdr::p_type);
  const uintptr_t shift = own != parts.end() ? headers - own->p_vaddr
                                             : round_down(headers, kOsPageBytes) - first->p_vaddr;
  return {shift, "", parts.data(), static_cast<Elf64_Half>(parts.size())};
}

// musl's loader is its C library, and the program beside it is like any dynamic one.
const char* divert_all_sites(Sites& sites) {
  const std::span parts(program.dlpi_phdr, program.dlpi_phnum);
  const auto loader = std::ranges::find(parts, PT_INTERP, &Elf64_Phdr::p_type);
  if (loader == parts.end()) return divert_sites(program, "/proc/self/exe", sites);
  const uintptr_t base = auxiliary_value(AT_BASE);
  sites.missed = raw_calls_of_program();
  return divert_sites(
      {base, "", parts_of(base).data(), static_cast<Elf64_Half>(parts_of(base).size())},
      reinterpret_cast<const char*>(program.dlpi_addr + loader->p_vaddr), sites);
}

const char* hook_sites() {
  if (is_valgrind) return "Valgrind maps memory by itself";
  Sites sites;
  if (const char* obstacle = divert_all_sites(sites)) return obstacle;
  if (!reserve_site_stacks()) return kNoAddresses;
  end_lines();
  const RawCalls& missed = sites.missed;
  if (!missed.changes_memory && !missed.calls_mprotect && !missed.calls_mremap &&
      !sites.may_miss_any_call)
    hooked_code = sites.code;
  if (const char* obstacle = attach_program(missed, sites.enters_namespaces)) return obstacle;
  open_sites(sites);
  follow_loader();
  expect_unseen_reads();
  return nullptr;
}

}  // namespace

/// `stack` is what the kernel has left for the program, and `entry` its first instruction.
extern "C" [[gnu::used]] void pagelend_arrive(const char* path, char** stack, uintptr_t entry,
                                              long tracer) {
  // The page gets its content from the file again.
  advise(pages_at(round_down(entry, kOsPageBytes), kOsPageBytes), MADV_DONTNEED);
  forget_tracer(tracer);
  stpcpy(agent_map.l_name = own_path.data(), path);
  const auto count = static_cast<int>(reinterpret_cast<uintptr_t>(*stack));
  char** const environment = stack + count + 2;
  char** const last = std::ranges::find(environment, std::unreachable_sentinel, nullptr);
  auxiliary_vector = reinterpret_cast<const Elf64_auxv_t*>(last + 1);
  is_at_sites = true;
  // Its tools are static, and take this variable from the programs that they run.
  is_valgrind = find_entry(environment, "VALGRIND_LAUNCHER") != nullptr;
  program = find_program();
  program_map = {program.dlpi_addr, const_cast<char*>(""), &no_entry, &agent_map};
  objects.r_map = &program_map;
  start_agent(count, stack + 1, environment, hook_sites);
}

// The file's entry. The program starts with the registers that the kernel gives it.
asm(R"(
  .pushsection .text
  .globl pagelend_arrival
  .hidden pagelend_arrival
pagelend_arrival:
  mov %rax, %rdi
  mov %r8, %rsi
  call pagelend_load_self
  mov %r15, %rdi
  mov %rbx, %rsi
  mov %r12, %rdx
  mov %r13, %rcx
  call pagelend_arrive
  mov %rbx, %rsp
  push %r12
  .irp register, eax, ebx, ecx, edx, esi, edi, ebp, r8d, r9d, r10d, r11d, r12d, r13d, r14d, r15d
  xor %\register, %\register
  .endr
  lea 8(%rsp), %rsp
  jmp *-8(%rsp)
  .popsection
)");

}  // namespace pagelend::agent
