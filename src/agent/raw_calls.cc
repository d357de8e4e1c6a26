#include "agent/raw_calls.h"

#include <elf.h>
#include <emmintrin.h>
#include <fcntl.h>
#include <sys/auxv.h>

#include <bit>
#include <cstring>

#include "agent/system.h"

namespace pagelend::agent {
namespace {

/// How far before its `syscall` a call's number may be loaded.
constexpr size_t kReach = 64;

// mov $number, %eax, or the same with %rax.
bool loads_memory_call(std::span<const unsigned char> code) {
  for (const unsigned char number : {SYS_mmap, SYS_madvise}) {
    const unsigned char narrow[] = {0xb8, number, 0, 0, 0};
    const unsigned char wide[] = {0x48, 0xc7, 0xc0, number, 0, 0, 0};
    if (memmem(code.data(), code.size(), narrow, sizeof narrow) != nullptr ||
        memmem(code.data(), code.size(), wide, sizeof wide) != nullptr) {
      return true;
    }
  }
  return false;
}

unsigned matches(const unsigned char* sixteen, char byte) {
  const __m128i bytes = _mm_loadu_si128(reinterpret_cast<const __m128i*>(sixteen));
  return static_cast<unsigned>(_mm_movemask_epi8(_mm_cmpeq_epi8(bytes, _mm_set1_epi8(byte))));
}

bool segment_has_raw_memory_call(long file, const Elf64_Phdr& part) {
  constexpr size_t kStepBytes = 32768;
  unsigned char code[kStepBytes + 2 * kReach];
  for (size_t done = 0; done < part.p_filesz; done += kStepBytes) {
    const long bytes = sys(SYS_pread64, file, code, sizeof code, part.p_offset + done);
    if (bytes <= 0) return false;
    if (has_raw_memory_call({code, static_cast<size_t>(bytes)})) return true;
  }
  return false;
}

}  // namespace

bool has_raw_memory_call(std::span<const unsigned char> code) {
  for (size_t at = 0; at + 17 <= code.size(); at += 16) {
    unsigned found = matches(&code[at], 0x0f) & matches(&code[at + 1], 0x05);
    for (; found != 0; found &= found - 1) {
      if (const auto before = code.first(at + std::countr_zero(found));
          loads_memory_call(before.last(std::min(before.size(), kReach)))) {
        return true;
      }
    }
  }
  return false;
}

// Reading the file leaves the process no larger, as reading its mapping would.
bool program_has_raw_memory_call() {
  // The dynamic loader, run by name, is not the program.
  if (getauxval(AT_BASE) == 0) return false;
  const long file = sys(SYS_open, "/proc/self/exe", O_RDONLY | O_CLOEXEC);
  if (failed(file)) return false;
  Elf64_Ehdr header{};
  sys(SYS_pread64, file, &header, sizeof header, 0);
  bool found = false;
  for (size_t i = 0; i < header.e_phnum && !found; ++i) {
    Elf64_Phdr part{};
    sys(SYS_pread64, file, &part, sizeof part, header.e_phoff + i * sizeof part);
    found = part.p_type == PT_LOAD && (part.p_flags & PF_X) != 0 &&
            segment_has_raw_memory_call(file, part);
  }
  sys(SYS_close, file);
  return found;
}

}  // namespace pagelend::agent
