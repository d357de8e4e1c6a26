#pragma once

#include <functional>
#include <vector>

#include "ahead/messages.h"
#include "ahead/scout/job_memory.h"
#include "ahead/scout/machine_state.h"

namespace pagelend::ahead {

/// Memory as a run sees it: private copies of the lines that it has used lately. A missing page
/// reads as zeros. When the copies are full a cold one is dropped, with whatever the run wrote
/// there.
class ShadowMemory {
 public:
  /// Calls `sighted` when a line is taken from the job or is missing, and when it is first written.
  ShadowMemory(const JobMemory& job, LineTable& table, std::function<void(Sighting)> sighted);

  /// Where these bytes are, until the next call. `size` is at most a line.
  std::byte* access(uint64_t address, size_t size, bool write);

  void copy(uint64_t to, uint64_t from, size_t size);

  /// Forgets every copy.
  void clear();

 private:
  static constexpr size_t kLines = kScoutDataBytes / kLineBytes;
  struct alignas(64) Copy : std::array<std::byte, kLineBytes> {};
  struct Line {
    uint64_t address = LineSlot::kNoLine;
    Line* next_in_slot = nullptr;
    bool written = false;
  };

  static size_t slot_of(uint64_t address) {
    return (address >> kLineBits) % std::tuple_size_v<LineTable>;
  }
  Copy& copy_of(const Line& line) { return copies_[&line - lines_.data()]; }
  Line& find(uint64_t address);
  void report(Sighting sighting) const;
  Line& take_line();
  void drop(Line& line);
  void hide(uint64_t address);
  bool in_table(uint64_t address) const;
  std::byte* join(uint64_t address, size_t size, bool write);
  void write_back_joined();

  const JobMemory& job_;
  LineTable& table_;
  std::function<void(Sighting)> sighted_;
  std::vector<Copy> copies_;
  std::vector<Line> lines_;
  std::vector<Line*> slots_;
  size_t taken_ = 0;

  /// Stands in for bytes that span two lines.
  Copy joined_{};
  uint64_t joined_address_ = 0;
  size_t joined_written_ = 0;
};

}  // namespace pagelend::ahead
