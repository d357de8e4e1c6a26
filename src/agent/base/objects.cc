#include "agent/base/objects.h"

#include "agent/hooks/libc.h"

// musl has this in place of _r_debug.
// NOLINTNEXTLINE(*-reserved-identifier)
extern "C" __attribute__((weak, visibility("default"))) r_debug* _dl_debug_addr;

namespace pagelend::agent {

const link_map& program_object() { return *(has_gnu_libc() ? &_r_debug : _dl_debug_addr)->r_map; }

const link_map* find_agent() {
  return find_object([](const link_map& object) { return object.l_ld == _DYNAMIC; });
}

uint64_t value_of(const link_map& object, Elf64_Sxword tag) {
  const Elf64_Dyn* entry = object.l_ld;
  while (entry->d_tag != DT_NULL && entry->d_tag != tag) ++entry;
  return entry->d_tag == DT_NULL ? 0 : entry->d_un.d_val;
}

const Elf64_Sym* find_definition(const link_map& object, const char* name) {
  return find_definition(object, name, [](const Elf64_Sym& /*any*/) { return true; });
}

void* address_of(const link_map& object, const Elf64_Sym& definition) {
  void* address = reinterpret_cast<void*>(object.l_addr + definition.st_value);
  const bool is_resolver = ELF64_ST_TYPE(definition.st_info) == STT_GNU_IFUNC;
  return is_resolver ? reinterpret_cast<void* (*)()>(address)() : address;
}

unsigned version_index(const link_map& object, const Elf64_Sym& symbol) {
  constexpr unsigned kIndexBits = 0x7fff;
  const auto* indexes = table_of<Elf64_Versym>(object, DT_VERSYM);
  if (indexes == nullptr) return 0;
  const unsigned index = indexes[&symbol - table_of<Elf64_Sym>(object, DT_SYMTAB)] & kIndexBits;
  return index > VER_NDX_GLOBAL ? index : 0;
}

const char* version_of(const link_map& object, const Elf64_Sym& definition) {
  const unsigned index = version_index(object, definition);
  const auto* at = table_of<char>(object, DT_VERDEF);
  for (size_t left = value_of(object, DT_VERDEFNUM); left > 0; --left) {
    const auto& version = *reinterpret_cast<const Elf64_Verdef*>(at);
    if (version.vd_ndx == index) {
      return table_of<char>(object, DT_STRTAB) +
             reinterpret_cast<const Elf64_Verdaux*>(at + version.vd_aux)->vda_name;
    }
    at += version.vd_next;
  }
  return nullptr;
}

}  // namespace pagelend::agent
