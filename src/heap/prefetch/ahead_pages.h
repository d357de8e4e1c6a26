#pragma once

#include "ahead/job_pages.h"
#include "core/epochs/placement.h"
#include "heap/paging/loader.h"

namespace pagelend::pager {

/// Shows run-ahead one process's pages, and no others.
class AheadPages : public ahead::JobPages {
 public:
  AheadPages(AddressSpace& space, ProcessMemory& memory, Loader& loader, Placement& placement)
      : space_(space), memory_(memory), loader_(loader), placement_(placement) {}

  std::optional<uint64_t> evicted(uint64_t address) override;
  void prefetch(uint64_t address, Urgency urgency, bool writable, Arrived arrived) override;
  bool expect_use(uint64_t address, bool write) override;

 private:
  AddressSpace& space_;
  ProcessMemory& memory_;
  Loader& loader_;
  Placement& placement_;
};

}  // namespace pagelend::pager
