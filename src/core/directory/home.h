#pragma once

#include "core/directory/backlog.h"
#include "core/directory/homes.h"
#include "core/directory/report.h"
#include "core/directory/section.h"

namespace pagelend {

/// This node's part of the directory: the sections that providers and readers send to it.
class Home {
 public:
  /// Messages about further sections are ignored, and their readers use the disk.
  static constexpr size_t kMaxSections = 65536;

  Home(Context& context, const Homes& homes, DirectoryCounters& counters, Duration epoch);
  void report(SharedSetReports& reports) const;

 private:
  Section* section(const SectionId& id);
  bool is_first_home(const SectionId& id) const;
  void sweep();
  void balance(const SectionId& id);

  Context& context_;
  const Homes& homes_;
  DirectoryCounters& counters_;
  Duration epoch_;
  std::map<SectionId, Section> sections_;
  /// Sweeps come twice an epoch, and every other one balances.
  bool balancing_ = false;
  Backlog balances_;
  Timer sweep_;
};

}  // namespace pagelend
