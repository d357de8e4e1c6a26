#pragma once

#include "lines/window.h"

namespace pagelend::lines {

/// Runs a copy of a thread past its missing data, only to learn which addresses it reads next.
///
/// Whatever the program holds, it writes only to its own members, and reads only what its `Thread`
/// gives or allows. What is computed from missing data is *unknown*: such an address is not read,
/// and such a branch goes the way that it has usually gone. All zeros is a fresh interpreter.
class Interpreter {
 public:
  using Block = std::array<std::byte, 64>;
  enum class Use : uint8_t { load, load_line, store };

  /// The thread that it stands in for.
  class Thread {
   public:
    /// Whether the kernel's page at this address is present, and may be read in place.
    virtual bool may_read(uint64_t page) = 0;
    /// Copies the block that has the address. False if it cannot be had now.
    virtual bool copy(uint64_t address, Use use, Block& block) = 0;
    /// It is asked after every `kSliceOps`.
    virtual bool goes_on() = 0;
    /// The run ends, since the code at this address has not been translated.
    virtual void lacks_code(uint64_t address) = 0;

   protected:
    ~Thread() = default;
  };

  static constexpr size_t kSliceOps = 512;

  /// The vector registers start unknown.
  void run(const Program& program, const Registers& registers, uint64_t fs_base, Thread& thread);

  /// Of a general register, after a run.
  std::optional<uint64_t> value_of(uint8_t name) const {
    return unknown_[name] ? std::nullopt : std::optional(values_[name]);
  }

 private:
  struct Value {
    uint64_t bits;
    bool is_unknown;
  };
  /// The run's own copy of a block that it has written, or could not read in place.
  struct Copy {
    Block bytes;
    /// A bit for each byte.
    uint64_t unknown;
    uint64_t address;
  };
  struct Branch {
    std::array<uint8_t, 2> times_gone;
    /// When it was last guessed, and which way.
    uint8_t guessed_at;
    bool guessed_way;
  };

  void start(const Registers& registers, uint64_t fs_base);
  bool execute(const Program& program, size_t& at);
  uint64_t compute(const Op& op, uint64_t a, uint64_t b, bool is_unknown);
  bool takes(size_t at, uint16_t condition);
  Value load(uint64_t address, size_t bytes, Use use);
  void store(uint64_t address, size_t bytes, Value value);
  uint16_t& place_of(uint64_t block);
  Copy& make_copy(uint64_t address, Use use);
  bool may_read(uint64_t address);

  Thread* thread_;
  std::array<uint64_t, 256> values_;
  std::array<bool, 256> unknown_;
  unsigned flags_;
  bool are_flags_unknown_;
  /// Counts the blocks that could not be had, over all runs.
  uint8_t misses_;
  size_t copied_;
  std::array<Copy, 256> copies_;
  /// A hash table of the copies, each as its number plus one.
  std::array<uint16_t, 2048> places_;
  /// Pages that may be read in place, each as its number plus one.
  std::array<uint64_t, 64> readable_;
  std::array<Branch, 2048> branches_;
};

}  // namespace pagelend::lines
