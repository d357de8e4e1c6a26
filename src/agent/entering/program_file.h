#pragma once

#include <elf.h>

#include <cstring>
#include <string_view>

#include "agent/base/system.h"
#include "agent/entering/instructions.h"

namespace pagelend::agent {

/// Zeros if it does not lie within them.
template <class T>
T value_at(Code bytes, size_t offset) {
  T value{};
  if (offset <= bytes.size() && bytes.size() - offset >= sizeof value)
    std::memcpy(&value, &bytes[offset], sizeof value);
  return value;
}

/// An ELF file, which may be malformed. One that cannot be mapped has no sections. Its addresses
/// are those that the linker has given.
class ProgramFile {
 public:
  explicit ProgramFile(const char* path);
  ProgramFile(const ProgramFile&) = delete;
  ProgramFile& operator=(const ProgramFile&) = delete;
  ~ProgramFile();

  size_t sections() const { return header_.e_shnum; }
  Elf64_Shdr section(size_t index) const;
  Elf64_Shdr section_named(std::string_view name) const;
  /// From there to the end of its section, if that holds constants and no code.
  Code constants_at(uintptr_t address) const;
  /// The address that the program will find at that offset of a section.
  uintptr_t pointer_at(const Elf64_Shdr& section, size_t offset) const;

  /// Visits what the file says is a function: by its entry, its tables for unwinding, its symbols
  /// and Go's table. A range is empty if only its start is known.
  template <class Visit>
  void for_each_function(Visit visit) const {
    visit_functions({&visit, [](void* it, Range range) { (*static_cast<Visit*>(it))(range); }});
  }

 private:
  struct Visitor {
    void operator()(uintptr_t start, size_t bytes) const { call(data, {start, start + bytes}); }

    void* data;
    void (*call)(void*, Range);
  };

  Code content_of(const Elf64_Shdr& section) const;
  void visit_functions(Visitor visit) const;
  void visit_frames(Visitor visit) const;
  Elf64_Shdr table_of_go() const;
  void visit_functions_of_go(Visitor visit) const;

  Code bytes_;
  Elf64_Ehdr header_{};
  Code relocations_;
};

}  // namespace pagelend::agent
