#include "agent/hooks/namesakes.h"

#include <sys/mman.h>

#include <algorithm>
#include <span>
#include <string_view>
#include <utility>

#include "agent/base/objects.h"
#include "agent/base/system.h"
#include "agent/hooks/libc.h"

namespace pagelend::agent {
namespace {

struct MovedHook {
  const char* name;
  void* hook;
  void* original;
};

/// More than the agent has hooks.
constinit std::array<MovedHook, 128> moved_hooks{};
constinit size_t moved_count = 0;

struct Namesake {
  void* address;
  /// It has a version of its own, so the loader has kept its callers and libc's apart.
  bool is_apart;
};

/// Before glibc 2.34 it has several parts.
bool is_c_library(const link_map& object) {
  return std::ranges::any_of(
      std::array{"/libc.so.6", "/libpthread.so.0", "/libdl.so.2", "/ld-musl-"},
      [&](const char* part) { return std::strstr(object.l_name, part) != nullptr; });
}

// The others are preloaded, which is done only to wrap libc.
bool is_linked(const link_map& library) {
  const std::string_view path = library.l_name;
  const auto needs_it = [=](const link_map& user) {
    for (const Elf64_Dyn* entry = user.l_ld; entry->d_tag != DT_NULL; ++entry) {
      if (entry->d_tag == DT_NEEDED &&
          path.ends_with(table_of<char>(user, DT_STRTAB) + entry->d_un.d_val))
        return true;
    }
    return false;
  };
  return find_object(needs_it) != nullptr;
}

/// As the loader has left it.
int protection_at(uintptr_t address) {
  struct Search {
    uintptr_t address;
    int protection = PROT_READ | PROT_WRITE;
  } search{address};
  const auto visit = [](dl_phdr_info* object, size_t /*size*/, void* data) {
    auto& [wanted, protection] = *static_cast<Search*>(data);
    for (const Elf64_Phdr& part : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
      const uintptr_t start = object->dlpi_addr + part.p_vaddr;
      const uintptr_t end = start + part.p_memsz;
      if (part.p_type == PT_GNU_RELRO &&
          Range{start, round_down(end, kOsPageBytes)}.contains(wanted))
        protection = PROT_READ;
      if (part.p_type == PT_LOAD && (part.p_flags & PF_W) == 0 &&
          Range{start, end}.contains(wanted))
        protection = PROT_READ | ((part.p_flags & PF_X) != 0 ? PROT_EXEC : 0);
    }
    return 0;
  };
  visit_objects(visit, &search);
  return search.protection;
}

/// Changes what the loader has read or written. False if the kernel does not allow it.
bool overwrite(const void* to, const void* from, size_t bytes) {
  const auto address = reinterpret_cast<uintptr_t>(to);
  const Range pages{round_down(address, kOsPageBytes), round_up(address + bytes, kOsPageBytes)};
  const int protection = protection_at(address);
  if (failed(sys(SYS_mprotect, pages.start, pages.bytes(), protection | PROT_WRITE))) return false;
  std::memcpy(reinterpret_cast<void*>(address), from, bytes);
  sys(SYS_mprotect, pages.start, pages.bytes(), protection);
  return true;
}

bool overwrite(const uint64_t& word, uint64_t value) {
  return overwrite(&word, &value, sizeof value);
}

/// Does again the relocations that the loader has bound to the hook.
void rebind(const link_map& object, std::span<const Elf64_Rela> relocations, const MovedHook& moved,
            Namesake namesake) {
  const auto* symbols = table_of<Elf64_Sym>(object, DT_SYMTAB);
  const auto* names = table_of<char>(object, DT_STRTAB);
  for (const Elf64_Rela& relocation : relocations) {
    const Elf64_Sym& symbol = symbols[ELF64_R_SYM(relocation.r_info)];
    if (std::strcmp(names + symbol.st_name, moved.name) != 0 ||
        (namesake.is_apart && version_index(object, symbol) != 0))
      continue;
    const auto* place = reinterpret_cast<const uint64_t*>(object.l_addr + relocation.r_offset);
    const auto type = ELF64_R_TYPE(relocation.r_info);
    if (type == R_X86_64_COPY) overwrite(place, namesake.address, symbol.st_size);
    if ((type == R_X86_64_64 || type == R_X86_64_GLOB_DAT || type == R_X86_64_JUMP_SLOT) &&
        *place - relocation.r_addend == reinterpret_cast<uintptr_t>(moved.hook))
      overwrite(*place, reinterpret_cast<uintptr_t>(namesake.address) + relocation.r_addend);
  }
}

void rebind_all(const MovedHook& moved, Namesake namesake) {
  for (const link_map* object = &program_object(); object != nullptr; object = object->l_next) {
    for (const auto& [table, bytes] : {std::pair{DT_RELA, DT_RELASZ}, {DT_JMPREL, DT_PLTRELSZ}}) {
      rebind(*object,
             {table_of<Elf64_Rela>(*object, table), value_of(*object, bytes) / sizeof(Elf64_Rela)},
             moved, namesake);
    }
  }
}

/// Makes each of libc's versions of the name lead to the hook.
void put_into(const link_map& libc, const MovedHook& moved) {
  find_definition(libc, moved.name, [&](const Elf64_Sym& symbol) {
    if (libc.l_addr + symbol.st_value == reinterpret_cast<uintptr_t>(moved.original))
      overwrite(symbol.st_value, reinterpret_cast<uintptr_t>(moved.hook) - libc.l_addr);
    return false;
  });
}

// The hook calls a preloaded wrapper, which may look for libc's function by its version.
void drop_version(const link_map& agent, const Elf64_Sym& hook) {
  constexpr Elf64_Versym kNone = VER_NDX_GLOBAL;
  if (version_index(agent, hook) == 0) return;
  const auto index = &hook - table_of<Elf64_Sym>(agent, DT_SYMTAB);
  overwrite(table_of<Elf64_Versym>(agent, DT_VERSYM) + index, &kNone, sizeof kNone);
}

void yield(const link_map& agent, const Elf64_Sym& hook, const link_map& library) {
  const char* name = table_of<char>(agent, DT_STRTAB) + hook.st_name;
  const Elf64_Sym* definition = find_definition(library, name);
  if (definition == nullptr) return;
  const link_map* first = agent.l_next;
  while (find_definition(*first, name) == nullptr) first = first->l_next;
  const link_map* libc = find_object([=](const link_map& object) {
    return is_c_library(object) && find_definition(object, name) != nullptr;
  });
  if (first != &library || libc == nullptr) return;
  if (!is_linked(library)) return drop_version(agent, hook);

  const char* version = version_of(library, *definition);
  const bool is_apart = version != nullptr && !std::string_view(version).starts_with("GLIBC_");
  if (is_apart && version_index(agent, hook) == 0) return;
  const MovedHook moved{name, address_of(agent, hook),
                        address_of(*libc, *find_definition(*libc, name))};
  // The loader passes over a symbol without a value.
  if (!overwrite(hook.st_value, 0)) return;
  moved_hooks[moved_count++] = moved;
  put_into(*libc, moved);
  rebind_all(moved, {address_of(library, *definition), is_apart});
}

}  // namespace

// libc hides what comes after it from the program, with or without the agent.
void yield_to_namesakes() {
  static bool has_run = false;
  if (std::exchange(has_run, true)) return;
  const link_map& agent = *find_agent();
  const auto* symbols = table_of<Elf64_Sym>(agent, DT_SYMTAB);
  const GnuTable hooks(table_of<uint32_t>(agent, DT_GNU_HASH));
  for (const link_map* library = agent.l_next;
       library != nullptr && std::strstr(library->l_name, "/libc.so.6") == nullptr;
       library = library->l_next) {
    if (is_c_library(*library)) continue;
    for (uint32_t bucket = 0; bucket < hooks.bucket_count(); ++bucket) {
      hooks.search(bucket, [&](uint32_t i) {
        if (ELF64_ST_TYPE(symbols[i].st_info) == STT_FUNC) yield(agent, symbols[i], *library);
        return false;
      });
    }
  }
}

void* behind_namesake(const char* name) {
  for (const MovedHook& moved : std::span(moved_hooks).first(moved_count)) {
    if (std::strcmp(moved.name, name) == 0) return moved.original;
  }
  return nullptr;
}

void* behind_hook(void* address) {
  for (const MovedHook& moved : std::span(moved_hooks).first(moved_count)) {
    if (moved.hook == address) return moved.original;
  }
  return address;
}

}  // namespace pagelend::agent
