#pragma once

// Ways to look at a cell other than by copying it.

#include <fstream>
#include <optional>

#include "job_record.h"

namespace promises {

// Every probe goes through one load, as a hash table's do. A short instruction can be redirected
// only if one of a few addresses is free, which is a matter of luck, so the usual ones are made
// long.
enum class Length : uint8_t { seven_bytes, three_bytes };

[[gnu::noinline]] inline uint64_t hot_load(const uint64_t& word, Length length) {
  uint64_t value = 0;
  if (length == Length::three_bytes) {  // NOLINT(bugprone-branch-clone): it ignores the text.
    asm volatile("movq (%%rdi), %%rax" : "=a"(value) : "D"(&word) : "memory");
  } else {
    asm volatile("%{disp32%} movq 0(%%rdi), %%rax" : "=a"(value) : "D"(&word) : "memory");
  }
  return value;
}

[[gnu::noinline]] inline void hot_store(uint64_t& word, uint64_t value, Length length) {
  if (length == Length::three_bytes) {  // NOLINT(bugprone-branch-clone): it ignores the text.
    asm volatile("movq %%rsi, (%%rdi)" : : "D"(&word), "S"(value) : "memory");
  } else {
    asm volatile("%{disp32%} movq %%rsi, 0(%%rdi)" : : "D"(&word), "S"(value) : "memory");
  }
}

// Gives the stamp that one word of a plain cell names.
inline uint64_t probe(const Cell& cell, uint32_t number, uint32_t word, Length length) {
  const uint64_t value = hot_load(cell[word], length);
  return value == 0 ? kZeros : value ^ noise(number, word);
}

// The kernel reads the cell, so that one beyond the end of its file is an error and not a signal.
inline uint64_t read_by_kernel(const Cell& cell, uint32_t number) {
  std::array<int, 2> ends{};
  require(pipe(ends.data()) == 0, "pipe");
  Cell seen{};
  const bool exists = write(ends[1], &cell, sizeof cell) == sizeof cell;
  require(exists ? read(ends[0], &seen, sizeof seen) == sizeof seen : errno == EFAULT, "pipe");
  close(ends[0]);
  close(ends[1]);
  return exists ? stamp_of(seen, number) : kMissing;
}

// The first of these cells whose page is resident, and is mapped by another process too.
inline std::optional<uint32_t> first_shared(std::span<const Cell> cells) {
  constexpr uint64_t kPage = 4096, kPresent = 1ULL << 63, kExclusive = 1ULL << 56;
  const uint64_t first = reinterpret_cast<uintptr_t>(cells.data()) / kPage;
  std::ifstream pages;
  pages.rdbuf()->pubsetbuf(nullptr, 0);  // The kernel gives only whole entries.
  pages.open("/proc/self/pagemap");
  uint64_t entry = 0;
  pages.seekg(static_cast<std::streamoff>(first * sizeof entry));
  for (uint32_t cell = 0; cell < cells.size(); cell += kPage / sizeof(Cell)) {
    if (!pages.read(reinterpret_cast<char*>(&entry), sizeof entry)) break;
    if ((entry & (kPresent | kExclusive)) == kPresent) return cell;
  }
  return std::nullopt;
}

// Whether a userfaultfd serves the cell's missing pages.
inline bool is_paged(const Cell& cell) {
  const auto address = reinterpret_cast<uintptr_t>(&cell);
  std::ifstream mappings("/proc/self/smaps");
  bool is_inside = false;
  for (std::string line; std::getline(mappings, line);) {
    if (is_inside && line.starts_with("VmFlags:")) return line.find(" um") != std::string::npos;
    char* rest = nullptr;
    const uintptr_t start = std::strtoull(line.c_str(), &rest, 16);
    if (*rest == '-')
      is_inside = start <= address && address < std::strtoull(rest + 1, nullptr, 16);
  }
  return false;
}

}  // namespace promises
