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

}  // namespace

Symbols::Symbols(const JobMemory& job, uint64_t object) : job_(job) {
  const auto header = element<Elf64_Ehdr>(job, object);
  if (std::memcmp(header.e_ident, ELFMAG, SELFMAG) != 0) return;
  bias_ = header.e_type == ET_DYN ? object : 0;
  uint64_t dynamic = 0;
  for (uint64_t i = 0; dynamic == 0 && i < std::min<uint64_t>(header.e_phnum, kMaxEntries); ++i) {
    const auto segment = element<Elf64_Phdr>(job, object + header.e_phoff, i);
    if (segment.p_type == PT_DYNAMIC) dynamic = bias_ + segment.p_vaddr;
  }
  for (uint64_t i = 0; i < kMaxEntries; ++i) {
    const auto entry = element<Elf64_Dyn>(job, dynamic, i);
    // Some loaders add the bias to these entries in place.
    const uint64_t value = entry.d_un.d_ptr;
    const uint64_t address = value < bias_ ? value + bias_ : value;
    if (entry.d_tag == DT_NULL) break;
    if (entry.d_tag == DT_SYMTAB) symbols_ = address;
    if (entry.d_tag == DT_STRTAB) names_ = address;
    if (entry.d_tag == DT_GNU_HASH) hashes_ = address;
  }
  header_ = element<HashHeader>(job, hashes_);
}

std::optional<uint64_t> Symbols::find(std::string_view name) const {
  if (header_.buckets == 0) return std::nullopt;
  uint32_t hash = 5381;
  for (const char letter : name) hash = hash * 33 + static_cast<uint8_t>(letter);
  const auto filter =
      element<uint64_t>(job_, hashes_ + sizeof header_, hash / 64 & (header_.filter_words - 1));
  if ((filter >> hash % 64 & 1U) == 0) return std::nullopt;
  const uint64_t buckets = hashes_ + sizeof header_ + header_.filter_words * sizeof(uint64_t);
  const uint64_t chains = buckets + header_.buckets * sizeof(uint32_t);
  const uint64_t first = element<uint32_t>(job_, buckets, hash % header_.buckets);
  for (uint64_t i = first; first != 0 && i < first + kMaxEntries; ++i) {
    const auto symbol = element<Elf64_Sym>(job_, symbols_, i);
    const auto text = element<std::array<char, 32>>(job_, names_ + symbol.st_name);
    if (std::string_view(text.data(), strnlen(text.data(), text.size())) == name &&
        ELF64_ST_TYPE(symbol.st_info) == STT_FUNC && symbol.st_shndx != SHN_UNDEF) {
      return bias_ + symbol.st_value;
    }
    const bool ends_chain = (element<uint32_t>(job_, chains, i - header_.first_symbol) & 1U) != 0;
    if (ends_chain) break;
  }
  return std::nullopt;
}

}  // namespace pagelend::ahead
