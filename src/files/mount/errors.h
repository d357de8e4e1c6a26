#pragma once

#include <atomic>
#include <system_error>

#include "files/mount/ledger.h"

namespace pagelend::mount {

/// Otherwise the request fails with that errno.
inline void require(bool condition, int otherwise) {
  if (!condition) throw std::system_error(otherwise, std::generic_category());
}

/// Whether the error says that a name no longer leads to the file that it did.
inline bool is_lost_name(const std::system_error& error) {
  return error.code().value() == ESTALE || error.code().value() == ENOENT;
}

/// A request that waits for a later one holds this. If all desks had such, none would be answered.
class WaitForOthers {
 public:
  explicit WaitForOthers(int otherwise) {
    if (++count() <= Ledger::kDesks / 2) return;
    --count();
    require(false, otherwise);
  }
  WaitForOthers(const WaitForOthers&) = delete;
  WaitForOthers& operator=(const WaitForOthers&) = delete;
  ~WaitForOthers() { --count(); }

 private:
  static std::atomic<size_t>& count() {
    static std::atomic<size_t> waiting = 0;
    return waiting;
  }
};

}  // namespace pagelend::mount
