#include "agent/entering/program_file.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <ranges>

namespace pagelend::agent {
namespace {

Code from(Code bytes, size_t offset) { return bytes.subspan(std::min(offset, bytes.size())); }

std::string_view text_at(Code bytes, size_t offset) {
  const Code rest = from(bytes, offset);
  return {reinterpret_cast<const char*>(rest.data()),
          static_cast<size_t>(std::ranges::find(rest, 0) - rest.begin())};
}

// Whether the frames that share this record give their starts as distances of four bytes, as every
// compiler has them do. Its letters are followed by three numbers, a length, and what each letter
// stands for.
bool gives_distances(Code common) {
  constexpr size_t kLettersAt = 9;
  constexpr uint8_t kDistanceOfFourBytes = 0x1b;
  const std::string_view letters = text_at(common, kLettersAt);
  const size_t length_at = kLettersAt + letters.size() + 4;
  return letters.starts_with('z') && letters.ends_with('R') &&
         value_at<uint8_t>(common, length_at + value_at<uint8_t>(common, length_at)) ==
             kDistanceOfFourBytes;
}

}  // namespace

ProgramFile::ProgramFile(const char* path) {
  const long file = sys(SYS_open, path, O_RDONLY | O_CLOEXEC);
  const long size = sys(SYS_lseek, file, 0, SEEK_END);
  const long start = sys(SYS_mmap, 0, size, PROT_READ, MAP_PRIVATE, file, 0);
  sys(SYS_close, file);
  if (!failed(start)) bytes_ = {reinterpret_cast<const uint8_t*>(start), static_cast<size_t>(size)};
  header_ = value_at<Elf64_Ehdr>(bytes_, 0);
  relocations_ = content_of(section_named(".rela.dyn"));
}

ProgramFile::~ProgramFile() { sys(SYS_munmap, bytes_.data(), bytes_.size()); }

Elf64_Shdr ProgramFile::section(size_t index) const {
  return value_at<Elf64_Shdr>(bytes_, header_.e_shoff + index * sizeof(Elf64_Shdr));
}

Code ProgramFile::content_of(const Elf64_Shdr& section) const {
  const Code rest = from(bytes_, section.sh_offset);
  return section.sh_type != SHT_NOBITS && section.sh_size <= rest.size()
             ? rest.first(section.sh_size)
             : Code();
}

Code ProgramFile::constants_at(uintptr_t address) const {
  for (size_t index = 0; index < sections(); ++index) {
    const Elf64_Shdr each = section(index);
    if ((each.sh_flags & (SHF_ALLOC | SHF_WRITE | SHF_EXECINSTR)) == SHF_ALLOC &&
        address - each.sh_addr < each.sh_size) {
      return from(content_of(each), address - each.sh_addr);
    }
  }
  return {};
}

// Linkers put the relative ones first, in the order of their places.
uintptr_t ProgramFile::pointer_at(const Elf64_Shdr& section, size_t offset) const {
  const uintptr_t place = section.sh_addr + offset;
  const auto entry = [this](size_t index) {
    return value_at<Elf64_Rela>(relocations_, index * sizeof(Elf64_Rela));
  };
  const auto is_earlier = [&](size_t index) {
    return entry(index).r_info == R_X86_64_RELATIVE && entry(index).r_offset < place;
  };
  const auto all = std::views::iota(size_t{0}, relocations_.size() / sizeof(Elf64_Rela));
  const Elf64_Rela found = entry(std::ranges::partition_point(all, is_earlier) - all.begin());
  return found.r_info == R_X86_64_RELATIVE && found.r_offset == place
             ? found.r_addend
             : value_at<uintptr_t>(content_of(section), offset);
}

Elf64_Shdr ProgramFile::section_named(std::string_view name) const {
  const Code names = content_of(section(header_.e_shstrndx));
  for (size_t index = 0; index < sections(); ++index) {
    if (text_at(names, section(index).sh_name) == name) return section(index);
  }
  return {};
}

void ProgramFile::visit_functions(Visitor visit) const {
  visit(header_.e_entry, 0);
  visit_frames(visit);
  visit_functions_of_go(visit);
  for (const char* name : {".symtab", ".dynsym"}) {
    const Code symbols = content_of(section_named(name));
    for (size_t at = 0; at < symbols.size(); at += sizeof(Elf64_Sym)) {
      const auto symbol = value_at<Elf64_Sym>(symbols, at);
      if (ELF64_ST_TYPE(symbol.st_info) == STT_FUNC) visit(symbol.st_value, symbol.st_size);
    }
  }
}

void ProgramFile::visit_frames(Visitor visit) const {
  struct Frame {
    uint32_t bytes_that_follow;
    /// From this field back to the record that it shares with others, in which it is 0.
    uint32_t to_common;
    int32_t to_start;
    uint32_t bytes;
  };
  const Elf64_Shdr table = section_named(".eh_frame");
  const Code records = content_of(table);
  for (size_t at = 0; at < records.size();) {
    const auto frame = value_at<Frame>(records, at);
    if (frame.bytes_that_follow == 0) return;
    if (frame.to_common != 0 &&
        gives_distances(from(records, at + offsetof(Frame, to_common) - frame.to_common))) {
      visit(table.sh_addr + at + offsetof(Frame, to_start) + frame.to_start, frame.bytes);
    }
    at += sizeof frame.bytes_that_follow + frame.bytes_that_follow;
  }
}

// It has had this form since Go 1.18. In a program that can lie at any address, the C compiler's
// linker may have merged it into another section.
Elf64_Shdr ProgramFile::table_of_go() const {
  // Go 1.20 has set the lowest bit.
  constexpr uint64_t kHead = 0x0801'0000'ffff'fff0;
  Elf64_Shdr rest = section_named(".gopclntab");
  if (rest.sh_size == 0 && section_named(".go.buildinfo").sh_size != 0)
    rest = section_named(".data.rel.ro");
  for (; content_of(rest).size() >= sizeof kHead; rest.sh_size -= sizeof kHead) {
    if ((value_at<uint64_t>(content_of(rest), 0) & ~uint64_t{1}) == kHead) return rest;
    rest.sh_addr += sizeof kHead;
    rest.sh_offset += sizeof kHead;
  }
  return {};
}

// From Go 1.26 on, the start of the code is not in the table.
void ProgramFile::visit_functions_of_go(Visitor visit) const {
  constexpr size_t kCountAt = 8;
  constexpr size_t kStartAt = 24;
  constexpr size_t kListAt = 64;
  constexpr size_t kStartInModuleAt = 176;
  constexpr size_t kEntryBytes = 8;
  const Elf64_Shdr place = table_of_go();
  const Code table = content_of(place);
  if (table.empty()) return;
  uintptr_t start = pointer_at(place, kStartAt);
  if (start == 0) start = pointer_at(section_named(".go.module"), kStartInModuleAt);
  if (start == 0) return;
  const Code list = from(table, value_at<size_t>(table, kListAt));
  const size_t count = std::min(value_at<size_t>(table, kCountAt), list.size() / kEntryBytes);
  for (size_t at = 0; at < count * kEntryBytes; at += kEntryBytes) {
    const auto offset = value_at<uint32_t>(list, at);
    visit(start + offset, value_at<uint32_t>(list, at + kEntryBytes) - offset);
  }
}

}  // namespace pagelend::agent
