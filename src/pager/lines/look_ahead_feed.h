#pragma once

#include <sys/socket.h>

#include "lines/shared_window.h"
#include "lines/translation.h"
#include "pager/linux/blocking_pool.h"
#include "pager/linux/proc_maps.h"
#include "pager/paging/area_map.h"

namespace pagelend::pager {

/// Gives a process's threads what they need to look ahead while they wait for lines: their code in
/// the interpreter's form, and a list of the memory that they may read in place.
class LookAheadFeed {
 public:
  LookAheadFeed(BlockingPool& blocking, const ucred& process, const AreaMap& areas,
                lines::SharedWindow& window)
      : blocking_(blocking), process_(process), areas_(areas), window_(window) {}

  /// Starts on what the threads have asked for. Call it often while they wait.
  void serve(Time now);
  /// Call it when other loads have been patched.
  void forget_code();

 private:
  void translate(uint64_t address);
  void list_readable();
  void publish(const std::vector<KernelMapping>& mappings, uint64_t unmappings);

  BlockingPool& blocking_;
  ucred process_;
  const AreaMap& areas_;
  lines::SharedWindow& window_;
  lines::ProgramWriter program_{window_.window().program};
  bool is_translating_ = false;
  /// Counts the calls of `forget_code`.
  uint32_t version_ = 0;
  bool is_listing_ = false;
  Time listed_at_{};
  Time next_listing_{};
  Lifetime lifetime_;
};

}  // namespace pagelend::pager
