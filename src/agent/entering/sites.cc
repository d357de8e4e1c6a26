#include "agent/entering/sites.h"

#include <sys/mman.h>

#include <bitset>
#include <cstring>

#include "agent/entering/instructions.h"
#include "agent/entering/program_file.h"
#include "agent/entering/reach.h"
#include "agent/entering/site_calls.h"
#include "agent/hooks/hooks.h"

// A stub has a copy of a site's instructions, and then this. Like `syscall` it changes only %rax,
// %rcx and %r11. A call that has no hook is made at its site, and needs no stack. The addresses of
// `ways_of_calls` and `site_call` follow, behind two jumps.
extern "C" [[gnu::visibility("hidden")]] const uint8_t pagelend_stub[], pagelend_stub_end[];
asm(R"(
  .pushsection .rodata
pagelend_stub:
  mov 3f(%rip), %r11
  movzwl %ax, %ecx
  movzbl (%r11, %rcx), %ecx
  jrcxz 2f
  loop 1f
  jmp *5f(%rip)
1:lea -128(%rsp), %rsp    # Past the red zone.
  call *4f(%rip)
  lea 128(%rsp), %rsp
  jrcxz 2f
  .skip 5                 # To what follows the `syscall`.
2:.skip 5                 # To the `syscall`.
3:.skip 8
4:.skip 8
5:.skip 8
pagelend_stub_end:
  .popsection
)");

namespace pagelend::agent {
namespace {

/// A static glibc has about 200 `syscall` instructions in all.
constexpr size_t kMostSites = 1024;
constexpr size_t kBytesForStub = 128;

struct Candidate {
  /// It is empty if the site is left alone.
  Code moved() const { return {call - site.movable_bytes, call}; }

  const uint8_t* call = nullptr;
  Site site;
};

struct Diversions {
  void add(const Candidate& found) {
    if (count < all.size()) all[count] = found;
    ++count;
  }
  std::span<Candidate> found() { return {all.data(), std::min(count, all.size())}; }

  std::array<Candidate, kMostSites> all;
  size_t count = 0;
};

uintptr_t address_of(const uint8_t* code) { return reinterpret_cast<uintptr_t>(code); }

// Decoding takes most of a start, and most sites end in `mov $number, %eax`.
bool is_plainly_unhooked(Code before) {
  uint32_t number = 0;
  if (before.size() <= kJumpBytes || before.last(kJumpBytes)[0] != 0xb8) return false;
  std::memcpy(&number, before.last(sizeof number).data(), sizeof number);
  return number < kSysMseal && !is_hooked(number) &&
         (before.last(kJumpBytes).data()[-1] & 0xf0U) != 0x40;
}

// The functions that hold the sites mostly tell. musl has no tables for unwinding, so once it is
// stripped the calls must be followed through the whole program.
void spare_possible_data(std::span<Candidate> all, const ProgramFile& file, Code section,
                         uintptr_t address) {
  const auto end_of = [=](const Candidate& found) {
    return address + (found.call - section.data());
  };
  Reach reach(file, section, address);
  std::bitset<kMostSites> is_in_function;
  file.for_each_function([&](Range function) {
    for (auto found = std::ranges::upper_bound(all, function.start, {}, end_of);
         found != all.end() && end_of(*found) <= function.end; ++found) {
      reach.follow_function(function);
      is_in_function[found - all.begin()] = true;
    }
  });
  if (is_in_function.count() < all.size()) reach.follow_all();
  for (Candidate& found : all) {
    if (!reach.has(end_of(found) - found.site.movable_bytes)) found.site.movable_bytes = 0;
  }
}

void search_section(const ProgramFile& file, Code section, uintptr_t address,
                    Diversions& diversions, Sites& sites) {
  const auto miss = [&](const Candidate& found) {
    sites.missed.add_call({section.data(), found.call});
    sites.missed.add_number(found.site.likely_number);
  };
  const size_t earlier = diversions.found().size();
  for_each_system_call(section, [&](size_t at) {
    if (is_plainly_unhooked(section.first(at))) return;
    const std::optional<Site> site = site_at(section, at);
    if (!site || (site->number && !is_hooked(*site->number))) return;
    const Candidate found{&section[at], *site};
    site->movable_bytes == 0 ? miss(found) : diversions.add(found);
  });
  const std::span all = diversions.found().subspan(earlier);
  if (!all.empty()) spare_possible_data(all, file, section, address);
  for (const Candidate& found : all) {
    const Site& site = found.site;
    if (site.movable_bytes == 0) {
      miss(found);
      sites.doubts_c_library |=
          site.number == SYS_mmap || site.number == SYS_clone || site.number == SYS_fork;
      sites.may_miss_any_call |= !site.number && site.likely_number == 0;
      continue;
    }
    sites.is_go |= site.is_gos;
    sites.has_mmap |= site.number == SYS_mmap;
    sites.sets_thread_id |= site.number == SYS_set_tid_address;
    sites.enters_namespaces |= site.number == SYS_unshare || site.number == SYS_setns;
  }
}

// Older linkers put constants into the same segment, so only the sections tell what is code.
void search_file(const dl_phdr_info& object, const char* path, Diversions& diversions,
                 Sites& sites) {
  const ProgramFile file(path);
  for (size_t i = 0; i < file.sections(); ++i) {
    const Elf64_Shdr section = file.section(i);
    const auto holds_it = [&](const Elf64_Phdr& part) {
      return part.p_type == PT_LOAD && part.p_flags == (PF_R | PF_X) &&
             part.p_vaddr <= section.sh_addr && section.sh_size <= part.p_filesz &&
             section.sh_addr - part.p_vaddr <= part.p_filesz - section.sh_size;
    };
    const std::span parts(object.dlpi_phdr, object.dlpi_phnum);
    const auto part = std::ranges::find_if(parts, holds_it);
    if ((section.sh_flags & SHF_EXECINSTR) == 0 || part == parts.end()) continue;
    const uintptr_t start = object.dlpi_addr + section.sh_addr;
    search_section(file, {reinterpret_cast<const uint8_t*>(start), section.sh_size},
                   section.sh_addr, diversions, sites);
    const uintptr_t segment = object.dlpi_addr + part->p_vaddr;
    sites.code = {std::min(sites.code.start, round_down(segment, kOsPageBytes)),
                  std::max(sites.code.end, round_up(segment + part->p_filesz, kOsPageBytes))};
  }
  // Nothing else would have the node look at a program that gets its memory in an unknown way.
  sites.missed.changes_memory |= !sites.has_mmap;
}

bool write_distance(uint8_t* place, const uint8_t* from, const uint8_t* to) {
  const auto distance = static_cast<int32_t>(to - from);
  std::memcpy(place, &distance, sizeof distance);
  return distance == to - from;
}

void write_jump(uint8_t* from, const uint8_t* to) {
  *from = 0xe9;
  write_distance(from + 1, from + kJumpBytes, to);
}

/// False if an operand is out of its reach.
bool write_stub(uint8_t* stub, Code moved) {
  uint8_t* end =
      std::ranges::copy(Code(pagelend_stub, pagelend_stub_end), std::ranges::copy(moved, stub).out)
          .out;
  const std::array targets = site_targets();
  end -= sizeof targets;
  std::memcpy(end, targets.data(), sizeof targets);
  write_jump(end - kJumpBytes, moved.data() + moved.size());
  write_jump(end - 2 * kJumpBytes, moved.data() + moved.size() + 2);
  for (size_t at = 0; at < moved.size(); at += decode(moved.subspan(at)).bytes) {
    const size_t place = at + decode(moved.subspan(at)).distance_at;
    int32_t distance = 0;
    if (place == at) continue;
    std::memcpy(&distance, &moved[place], sizeof distance);
    if (!write_distance(stub + place, stub, moved.data() + distance)) return false;
  }
  return true;
}

}  // namespace

uintptr_t system_call_of_stub(uintptr_t return_address) {
  // A `lea`, a `jrcxz` and the two jumps.
  const auto* end = reinterpret_cast<const uint8_t*>(return_address) + 8 + 2 + 2 * kJumpBytes;
  return address_of(end + value_at<int32_t>({end - kJumpBytes, end}, 1));
}

const char* divert_sites(const dl_phdr_info& object, const char* path, Sites& sites) {
  Diversions diversions;
  search_file(object, path, diversions, sites);
  const Range code = sites.code;
  if (code.end == 0) return "its file cannot be mapped, or has no sections that show its code";
  // The search has made all of it resident.
  advise(code, MADV_DONTNEED);
  if (sites.doubts_c_library) {
    return "it has memory calls that no symbol and no table for unwinding shows to be code";
  }
  if (diversions.count > kMostSites) return "it makes system calls in too many places";
  const size_t bytes = round_up(diversions.count * kBytesForStub + 1, kOsPageBytes);
  uint8_t* const stubs = map_code_below(code, bytes);
  if (stubs == nullptr) return "there is no room for stubs within reach of its code";
  sites.stubs = pages_at(address_of(stubs), bytes);
  const auto divert = [&] {
    uint8_t* stub = stubs;
    for (const Candidate& found : diversions.found()) {
      const Code moved = found.moved();
      if (!moved.empty() && write_stub(stub, moved))
        write_jump(const_cast<uint8_t*>(moved.data()), stub);
      stub += kBytesForStub;
    }
  };
  // One change of protection for each object serves all its sites.
  bool is_done = false;
  while_writable(sites.stubs, [&] { is_done = while_writable(code, divert); });
  return is_done ? nullptr : kUnchangeable;
}

}  // namespace pagelend::agent
