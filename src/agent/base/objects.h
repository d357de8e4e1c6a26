#pragma once

// The loader's list of the program and its libraries, and their tables. Nothing here takes a lock.

#include <link.h>
#include <sys/mman.h>

#include <cstdint>
#include <cstring>

namespace pagelend::agent {

const link_map& program_object();

template <class IsWanted>
const link_map* find_object(IsWanted is_wanted) {
  const link_map* object = &program_object();
  while (object != nullptr && !is_wanted(*object)) object = object->l_next;
  return object;
}

const link_map* find_agent();

/// For a segment's flags.
inline int protection_of(uint32_t flags) {
  return ((flags & PF_R) != 0 ? PROT_READ : 0) | ((flags & PF_W) != 0 ? PROT_WRITE : 0) |
         ((flags & PF_X) != 0 ? PROT_EXEC : 0);
}

/// Of an entry of the dynamic section, or 0.
uint64_t value_of(const link_map& object, Elf64_Sxword tag);

template <class T>
const T* table_of(const link_map& object, Elf64_Sxword tag) {
  const uintptr_t address = value_of(object, tag);
  if (address == 0) return nullptr;
  // The loader relocates these only where it can write them.
  return reinterpret_cast<const T*>(address < object.l_addr ? object.l_addr + address : address);
}

/// The layout of the ELF section .gnu.hash.
class GnuTable {
 public:
  explicit GnuTable(const uint32_t* header) : header_(header) {}

  uint32_t bucket_count() const { return header_[0]; }

  uint32_t bucket_of(const char* name) const {
    uint32_t hash = 5381;
    for (const char* letter = name; *letter != '\0'; ++letter) hash = hash * 33 + *letter;
    return hash % bucket_count();
  }

  /// The index of the first symbol in the bucket that `matches`, or 0.
  template <class Matches>
  uint32_t search(uint32_t bucket, Matches matches) const {
    const uint32_t* buckets = header_ + 4 + 2 * header_[2];
    const uint32_t* chains = buckets + header_[0] - header_[1];
    for (uint32_t i = buckets[bucket]; i != 0; ++i) {
      if (matches(i)) return i;
      if ((chains[i] & 1U) != 0) break;
    }
    return 0;
  }

 private:
  const uint32_t* header_;
};

/// Few libraries have only the older section .hash, of which we need just the count of symbols.
template <class Matches>
uint32_t search_old_table(const uint32_t* header, Matches matches) {
  for (uint32_t i = 1; header != nullptr && i < header[1]; ++i) {
    if (matches(i)) return i;
  }
  return 0;
}

/// The first of the name's versions that `is_wanted`, or null.
template <class IsWanted>
const Elf64_Sym* find_definition(const link_map& object, const char* name, IsWanted is_wanted) {
  const auto* symbols = table_of<Elf64_Sym>(object, DT_SYMTAB);
  const auto* names = table_of<char>(object, DT_STRTAB);
  const auto matches = [&](uint32_t i) {
    return symbols[i].st_shndx != SHN_UNDEF && std::strcmp(names + symbols[i].st_name, name) == 0 &&
           is_wanted(symbols[i]);
  };
  const auto* header = table_of<uint32_t>(object, DT_GNU_HASH);
  const GnuTable table(header);
  const uint32_t index = header != nullptr
                             ? table.search(table.bucket_of(name), matches)
                             : search_old_table(table_of<uint32_t>(object, DT_HASH), matches);
  return index != 0 ? &symbols[index] : nullptr;
}

const Elf64_Sym* find_definition(const link_map& object, const char* name);
void* address_of(const link_map& object, const Elf64_Sym& definition);

/// Of any of the object's symbols, or 0 if that has no version.
unsigned version_index(const link_map& object, const Elf64_Sym& symbol);
/// Null if it has none.
const char* version_of(const link_map& object, const Elf64_Sym& definition);

}  // namespace pagelend::agent
