#pragma once

#include <map>
#include <vector>

#include "lines/window.h"

namespace pagelend::lines {

/// A part of a Program. Its ops are numbered from 0.
struct Translation {
  std::vector<Op> ops;
  /// The op of each address to which a return or an indirect jump may lead, and of patched loads.
  std::map<uint64_t, size_t> entries;
};

/// Translates what can be reached from `entry` without a call. `code` starts at the address
/// `start`, and may be anything. The patches may be in it.
Translation translate(std::vector<uint8_t> code, uint64_t start, uint64_t entry,
                      std::span<const Patch> patches);

/// Appends translations to a program. One thread calls it.
class ProgramWriter {
 public:
  explicit ProgramWriter(Program& program) : program_(program) { program_.has_room = 1; }

  /// It is left out if the program is full.
  void add(const Translation& part);
  bool is_full() const { return program_.has_room == 0; }
  void clear();

 private:
  Program& program_;
  size_t ops_ = 0;
};

}  // namespace pagelend::lines
