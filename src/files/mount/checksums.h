#pragma once

#include <map>
#include <memory>
#include <span>

#include "files/mount/ledger.h"

namespace pagelend::mount {

class Given;

/// Gives out the ledger's places for checksums. Any thread may use it.
class Checksums {
 public:
  explicit Checksums(Ledger& ledger) : ledger_(ledger) {}

  /// Before all else. Gives those of an earlier server's openings, by their handles.
  std::map<uint64_t, std::shared_ptr<Given>> take_over(const Openings& openings);
  std::shared_ptr<Given> begin();
  bool is_half_full();

 private:
  friend Given;

  Ledger::Run& reserve(uint64_t owner, uint64_t number);
  void free(Ledger::Run& run);

  Ledger& ledger_;
  std::mutex mutex_;
  std::vector<Ledger::Run*> free_;
};

/// The checksums of the pages of one content that the kernel has been given. Any thread may use it.
class Given {
 public:
  Given(Checksums& places, uint64_t id) : places_(places), id_(id) {}
  Given(const Given&) = delete;
  Given& operator=(const Given&) = delete;
  ~Given();

  uint64_t id() const { return id_; }
  bool has(uint64_t first_page, std::span<const uint64_t> sums) const;
  /// Throws std::system_error if there is no room.
  void add(uint64_t first_page, std::span<const uint64_t> sums);

 private:
  friend Checksums;

  Checksums& places_;
  uint64_t id_;
  mutable std::mutex mutex_;
  std::map<uint64_t, Ledger::Run*> runs_;
};

}  // namespace pagelend::mount
