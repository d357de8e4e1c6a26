#include "ahead/scout/symbols.h"

#include <elf.h>

#include <array>
#include <cstring>

namespace pagelend::ahead {
namespace {

/// Bounds every walk through a table of the job's.
constexpr uint64_t kMaxEntries = 128;

/// The element of an array in the job's memory, or zeros.
template <class Value>
Value element(const JobMemory& job, uint64_t array, uint64_t index = 0) {
  Value value{};
  job.read_present(array + index * sizeof value, std::as_writable_bytes(std::span(&value, 1)));
  return value;
}

struct Tables {
  /// What loading has added to the addresses in the file.
  uint64_t bias = 0;
  uint64_t symbols = 0;
  uint64_t names = 0;
  uint64_t hashes = 0;
};

Tables tables_of(const JobMemory& job, uint64_t image) {
  const auto header = element<Elf64_Ehdr>(job, image);
  if (std::memcmp(header.e_ident, ELFMAG, SELFMAG) != 0) return {};
  Tables tables{.bias = header.e_type == ET_DYN ? image : 0};
  uint64_t dynamic = 0;
  for (uint64_t i = 0; dynamic == 0 && i < std::min<uint64_t>(header.e_phnum, kMaxEntries); ++i) {
    const auto segment = element<Elf64_Phdr>(job, image + header.e_phoff, i);
    if (segment.p_type == PT_DYNAMIC) dynamic = tables.bias + segment.p_vaddr;
  }
  for (uint64_t i = 0; i < kMaxEntries; ++i) {
    const auto entry = element<Elf64_Dyn>(job, dynamic, i);
    // Some loaders add the bias to these entries in place.
    const uint64_t value = entry.d_un.d_ptr;
    const uint64_t address = value < tables.bias ? value + tables.bias : value;
    if (entry.d_tag == DT_NULL) break;
    if (entry.d_tag == DT_SYMTAB) tables.symbols = address;
    if (entry.d_tag == DT_STRTAB) tables.names = address;
    if (entry.d_tag == DT_GNU_HASH) tables.hashes = address;
  }
  return tables;
}

/// The start of a GNU hash table. Its Bloom filter follows, then its buckets, then its chains.
struct HashHeader {
  uint32_t buckets;
  uint32_t first_symbol;
  uint32_t filter_words;
  uint32_t filter_shift;
};

}  // namespace

std::optional<uint64_t> find_function(const JobMemory& job, uint64_t image, std::string_view name) {
  const Tables tables = tables_of(job, image);
  const auto header = element<HashHeader>(job, tables.hashes);
  if (header.buckets == 0) return std::nullopt;
  uint32_t hash = 5381;
  for (const char letter : name) hash = hash * 33 + static_cast<uint8_t>(letter);
  const uint64_t buckets = tables.hashes + sizeof header + header.filter_words * sizeof(uint64_t);
  const uint64_t chains = buckets + header.buckets * sizeof(uint32_t);
  const uint64_t first = element<uint32_t>(job, buckets, hash % header.buckets);
  for (uint64_t i = first; first != 0 && i < first + kMaxEntries; ++i) {
    const auto symbol = element<Elf64_Sym>(job, tables.symbols, i);
    const auto text = element<std::array<char, 32>>(job, tables.names + symbol.st_name);
    if (std::string_view(text.data(), strnlen(text.data(), text.size())) == name &&
        ELF64_ST_TYPE(symbol.st_info) == STT_FUNC && symbol.st_shndx != SHN_UNDEF) {
      return tables.bias + symbol.st_value;
    }
    const bool ends_chain = (element<uint32_t>(job, chains, i - header.first_symbol) & 1U) != 0;
    if (ends_chain) break;
  }
  return std::nullopt;
}

}  // namespace pagelend::ahead
