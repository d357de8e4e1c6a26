#pragma once

#include <optional>
#include <string_view>

#include "ahead/scout/job_memory.h"

namespace pagelend::ahead {

/// What the program or library loaded at `object` exports. The job's memory may hold anything
/// there. Nothing is found in tables that are not present.
class Symbols {
 public:
  Symbols(const JobMemory& job, uint64_t object);

  /// Where the function starts.
  std::optional<uint64_t> find(std::string_view name) const;

 private:
  const JobMemory& job_;
  /// What loading has added to the addresses in the file.
  uint64_t bias_ = 0;
  uint64_t symbols_ = 0;
  uint64_t names_ = 0;
  uint64_t hashes_ = 0;
  /// The start of a GNU hash table. Its Bloom filter follows, then its buckets, then its chains.
  struct HashHeader {
    uint32_t buckets;
    uint32_t first_symbol;
    uint32_t filter_words;
    uint32_t filter_shift;
  } header_{};
};

}  // namespace pagelend::ahead
