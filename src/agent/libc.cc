#include "agent/libc.h"

#include <dlfcn.h>
#include <sys/mman.h>

#include <cstring>

#include "agent/system.h"

namespace pagelend::agent {
namespace {

const link_map* find_object(bool (*is_wanted)(const link_map&)) {
  const link_map* object = _r_debug.r_map;
  while (object != nullptr && !is_wanted(*object)) object = object->l_next;
  return object;
}

template <class T>
const T* table_of(const link_map& object, Elf64_Sxword tag) {
  const Elf64_Dyn* entry = object.l_ld;
  while (entry->d_tag != DT_NULL && entry->d_tag != tag) ++entry;
  return reinterpret_cast<const T*>(entry->d_un.d_ptr);
}

// The layout is that of the ELF section .gnu.hash.
void* find_symbol(const link_map& object, const char* name) {
  const auto* header = table_of<uint32_t>(object, DT_GNU_HASH);
  const auto* symbols = table_of<Elf64_Sym>(object, DT_SYMTAB);
  const auto* names = table_of<char>(object, DT_STRTAB);
  if (header == nullptr) return nullptr;
  const uint32_t* buckets = header + 4 + 2 * header[2];
  const uint32_t* chains = buckets + header[0] - header[1];
  uint32_t hash = 5381;
  for (const char* letter = name; *letter != '\0'; ++letter) hash = hash * 33 + *letter;
  for (uint32_t i = buckets[hash % header[0]]; i != 0; ++i) {
    if (std::strcmp(names + symbols[i].st_name, name) == 0) {
      return reinterpret_cast<void*>(object.l_addr + symbols[i].st_value);
    }
    if ((chains[i] & 1U) != 0) break;
  }
  return nullptr;
}

// movabs $replacement, %rax; jmp *%rax. Functions are 16 bytes apart, and this takes 12.
bool write_jump(void* function, void* replacement) {
  unsigned char jump[12] = {0x48, 0xb8, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xe0};
  std::memcpy(jump + 2, &replacement, sizeof replacement);
  return write_code(function, jump, sizeof jump);
}

const link_map* find_agent() {
  return find_object([](const link_map& object) { return object.l_ld == _DYNAMIC; });
}

}  // namespace

bool write_code(void* to, const void* code, size_t bytes) {
  const auto address = reinterpret_cast<uintptr_t>(to);
  const uintptr_t page = round_down(address, kHalfBytes);
  const size_t reach = address + bytes - page;
  if (failed(sys(SYS_mprotect, page, reach, PROT_READ | PROT_WRITE | PROT_EXEC))) return false;
  std::memcpy(to, code, bytes);
  return !failed(sys(SYS_mprotect, page, reach, PROT_READ | PROT_EXEC));
}

// dlsym does not look into what was loaded with RTLD_LOCAL. dl_iterate_phdr locks the list.
void* find_after_agent(const char* name) {
  struct Search {
    const char* name;
    void* found;
  } search{name, dlsym(RTLD_NEXT, name)};
  const auto walk = [](dl_phdr_info* /*first*/, size_t /*size*/, void* data) {
    auto& [wanted, found] = *static_cast<Search*>(data);
    for (const link_map* object = find_agent()->l_next; object != nullptr && found == nullptr;
         object = object->l_next) {
      found = find_symbol(*object, wanted);
    }
    return 1;
  };
  dl_iterate_phdr(walk, &search);
  return search.found;
}

void* find_in_libc(const char* name) {
  const link_map* libc = find_object(
      [](const link_map& object) { return std::strstr(object.l_name, "/libc.so.6") != nullptr; });
  return libc != nullptr ? find_symbol(*libc, name) : nullptr;
}

bool redirect_libc(std::span<const Redirect> redirects) {
  return std::ranges::all_of(redirects, [](const Redirect& redirect) {
    void* function = find_in_libc(redirect.name);
    return function != nullptr && write_jump(function, redirect.replacement);
  });
}

const char* agent_path() { return find_agent()->l_name; }

}  // namespace pagelend::agent
