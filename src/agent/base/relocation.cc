#include "agent/base/relocation.h"

#include "agent/base/objects.h"
#include "agent/base/proc_file.h"

// Unlike `_DYNAMIC`, this is reached without a relocation.
// NOLINTNEXTLINE(*-reserved-identifier)
extern "C" __attribute__((visibility("hidden"))) const Elf64_Ehdr __ehdr_start;

namespace pagelend::agent {
namespace {

/// It holds its own address once the agent is relocated.
constinit const volatile void* volatile self = &self;

// Even `_r_debug` is out of reach, so this goes the way of a debugger.
const link_map* first_object() {
  Elf64_auxv_t room[64] = {};
  uintptr_t headers = 0;
  size_t count = 0;
  for (const Elf64_auxv_t& entry : ProcFile("/proc/self/auxv").read<Elf64_auxv_t>(room, 0)) {
    if (entry.a_type == AT_PHDR) headers = entry.a_un.a_val;
    if (entry.a_type == AT_PHNUM) count = entry.a_un.a_val;
  }
  link_map program{};
  bool is_placed = false;
  for (const Elf64_Phdr& part : std::span(reinterpret_cast<const Elf64_Phdr*>(headers), count)) {
    if (part.p_type == PT_PHDR) {
      program.l_addr = headers - part.p_vaddr;
      is_placed = true;
    } else if (part.p_type == PT_DYNAMIC && is_placed) {
      program.l_ld = reinterpret_cast<Elf64_Dyn*>(program.l_addr + part.p_vaddr);
    }
  }
  if (program.l_ld == nullptr) return nullptr;
  const auto* debug = reinterpret_cast<const r_debug*>(value_of(program, DT_DEBUG));
  return debug != nullptr ? debug->r_map : nullptr;
}

void* look_up(const char* name, const link_map* object) {
  for (; object != nullptr; object = object->l_next) {
    if (const Elf64_Sym* symbol = find_definition(*object, name))
      return address_of(*object, *symbol);
  }
  return nullptr;
}

void relocate_table(const link_map& agent, Elf64_Sxword table, Elf64_Sxword size,
                    const auto& find) {
  for (const Elf64_Rela& entry :
       std::span(table_of<Elf64_Rela>(agent, table), value_of(agent, size) / sizeof(Elf64_Rela))) {
    auto& place = *reinterpret_cast<uintptr_t*>(agent.l_addr + entry.r_offset);
    const auto type = ELF64_R_TYPE(entry.r_info);
    if (type == R_X86_64_RELATIVE) place = agent.l_addr + entry.r_addend;
    if (type != R_X86_64_GLOB_DAT && type != R_X86_64_JUMP_SLOT) continue;
    const Elf64_Sym& symbol = table_of<Elf64_Sym>(agent, DT_SYMTAB)[ELF64_R_SYM(entry.r_info)];
    place =
        symbol.st_shndx != SHN_UNDEF
            ? agent.l_addr + symbol.st_value
            : reinterpret_cast<uintptr_t>(find(table_of<char>(agent, DT_STRTAB) + symbol.st_name));
  }
}

// Its frame is too large for the stacks of some later callers.
[[gnu::noinline]] void relocate_agent() {
  const link_map* first = first_object();
  for (const link_map* object = first; object != nullptr; object = object->l_next) {
    if (object->l_addr == reinterpret_cast<uintptr_t>(&__ehdr_start))
      relocate(*object, look_up, first);
  }
}

}  // namespace

void relocate(const link_map& agent, FindSymbol* find, const link_map* first) {
  const auto find_it = [=](const char* name) { return find(name, first); };
  relocate_table(agent, DT_RELA, DT_RELASZ, find_it);
  relocate_table(agent, DT_JMPREL, DT_PLTRELSZ, find_it);
}

void relocate_if_early() {
  if (self != &self) relocate_agent();
}

}  // namespace pagelend::agent
