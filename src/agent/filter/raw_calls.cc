#include "agent/filter/raw_calls.h"

#include <elf.h>
#include <fcntl.h>
#include <link.h>
#include <sys/auxv.h>

#include <cstring>

#include "agent/hooks/libc.h"

namespace pagelend::agent {
namespace {

/// How far before its `syscall` a call's number may be loaded.
constexpr size_t kReach = 64;

// mov $number, %eax, or the same with %rax.
bool loads(Code code, unsigned char number) {
  const unsigned char narrow[] = {0xb8, number, 0, 0, 0};
  const unsigned char wide[] = {0x48, 0xc7, 0xc0, number, 0, 0, 0};
  return memmem(code.data(), code.size(), narrow, sizeof narrow) != nullptr ||
         memmem(code.data(), code.size(), wide, sizeof wide) != nullptr;
}

// The length of a push, or of a mov, lea or xor that does not use %rip. Otherwise 0.
size_t move_bytes(Code code) {
  const auto byte = [&](size_t at) -> unsigned { return at < code.size() ? code[at] : 0; };
  size_t at = (byte(0) & 0xf0U) == 0x40 ? 1 : 0;
  const bool wide = at == 1 && (byte(0) & 8U) != 0;
  const unsigned operation = byte(at++);
  if ((operation & 0xf8U) == 0xb8) return at + (wide ? 8 : 4);
  if ((operation & 0xf8U) == 0x50) return at;
  if (operation != 0x89 && operation != 0x8b && operation != 0x8d && operation != 0x31) return 0;
  const unsigned mode = byte(at) >> 6U;
  unsigned base = byte(at++) & 7U;
  if (mode == 3) return at;
  if (base == 4) base = byte(at++) & 7U;
  if (mode == 0) return base == 5 ? 0 : at;
  return at + (mode == 1 ? 1 : 4);
}

/// From the last `load` to the end, if only moves follow it. Otherwise 0.
size_t site_bytes(Code code, Code load) {
  const auto found = std::ranges::find_end(code, load);
  for (Code rest{found.end(), code.end()}; !rest.empty();) {
    const size_t bytes = move_bytes(rest);
    // Another number is loaded after it.
    if (bytes == 0 || bytes > rest.size() || rest[0] == 0xb8) return 0;
    rest = rest.subspan(bytes);
  }
  return code.end() - found.begin();
}

size_t ring_site_bytes(Code code) {
  // mov $425, %eax
  constexpr unsigned char kLoadNumber[] = {0xb8, 0xa9, 0x01, 0x00, 0x00};
  return site_bytes(code, kLoadNumber);
}

// A false find costs a pass over each index, and small numbers are common, so it takes a whole
// site.
bool ends_in_read(Code code) {
  // xor %eax, %eax
  constexpr unsigned char kLoadZero[] = {0x31, 0xc0};
  const auto is_loaded = [code](unsigned number) {
    const auto low = static_cast<unsigned char>(number);
    const auto high = static_cast<unsigned char>(number >> 8U);
    const unsigned char narrow[] = {0xb8, low, high, 0, 0};
    const unsigned char wide[] = {0x48, 0xc7, 0xc0, low, high, 0, 0};
    return site_bytes(code, narrow) != 0 || site_bytes(code, wide) != 0;
  };
  constexpr unsigned kNumbers[] = {SYS_read,      SYS_pread64,  SYS_readv,  SYS_preadv,
                                   SYS_preadv2,   SYS_sendfile, SYS_splice, SYS_copy_file_range,
                                   SYS_io_submit, SYS_mmap};
  return site_bytes(code, kLoadZero) != 0 || std::ranges::any_of(kNumbers, is_loaded);
}

void search_segment(RawCalls& calls, long file, const Elf64_Phdr& part) {
  constexpr size_t kStepBytes = 32768;
  // A thread that loads a library may have a small stack.
  static unsigned char code[kStepBytes + 2 * kReach];
  for (size_t done = 0; done < part.p_filesz; done += kStepBytes) {
    const long bytes = sys(SYS_pread64, file, code,
                           std::min(sizeof code, part.p_filesz - done + 16), part.p_offset + done);
    if (bytes <= 0) return;
    calls.search({code, static_cast<size_t>(bytes)}, _r_debug.r_map->l_addr + part.p_vaddr + done);
  }
}

}  // namespace

void RawCalls::add_call(Code code) {
  const Code before = code.last(std::min(code.size(), kReach));
  for (const unsigned char number : {SYS_mmap, SYS_madvise, SYS_mprotect, SYS_mremap}) {
    if (loads(before, number)) add_number(number);
  }
  reads |= ends_in_read(before);
}

void RawCalls::add_number(uint32_t number) {
  changes_memory |= number == SYS_mmap || number == SYS_madvise;
  calls_mprotect |= number == SYS_mprotect;
  calls_mremap |= number == SYS_mremap;
}

void RawCalls::search(Code code, uintptr_t address) {
  for_each_system_call(code, [&](size_t end) {
    add_call(code.first(end));
    const size_t bytes = ring_site_bytes(code.first(end).last(std::min(end, kReach)));
    const Range site{address + end - bytes, address + end};
    auto* const place = std::ranges::find_if(
        ring_sites, [&](Range known) { return known.empty() || known == site; });
    if (!site.empty() && place != ring_sites.end()) *place = site;
  });
}

// Reading the file leaves the process no larger, as reading its mapping would.
void RawCalls::search_file(long file) {
  Elf64_Ehdr header{};
  sys(SYS_pread64, file, &header, sizeof header, 0);
  for (size_t i = 0; i < header.e_phnum; ++i) {
    Elf64_Phdr part{};
    sys(SYS_pread64, file, &part, sizeof part, header.e_phoff + i * sizeof part);
    if (part.p_type == PT_LOAD && (part.p_flags & PF_X) != 0) search_segment(*this, file, part);
  }
}

RawCalls raw_calls_of_program() {
  RawCalls calls;
  // The dynamic loader, run by name, is not the program.
  if (getauxval(AT_BASE) == 0) return calls;
  const long file = sys(SYS_open, "/proc/self/exe", O_RDONLY | O_CLOEXEC);
  if (failed(file)) return calls;
  calls.search_file(file);
  sys(SYS_close, file);
  return calls;
}

}  // namespace pagelend::agent
