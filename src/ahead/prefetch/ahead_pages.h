#pragma once

#include "ahead/job_pages.h"
#include "core/epochs/placement.h"
#include "heap/prefetch/foresight.h"

namespace pagelend::pager {

/// Shows run-ahead one process's pages, and no others.
class AheadPages : public ahead::JobPages {
 public:
  AheadPages(Timers& timers, const Quota& quota, AddressSpace& space, ProcessMemory& memory,
             Loader& loader, Placement& placement)
      : space_(space),
        memory_(memory),
        loader_(loader),
        placement_(placement),
        foresight_(timers, quota, space, memory, loader, std::ref(settled)),
        send_(timers, [this] { send_guesses(); }) {}

  std::optional<uint64_t> evicted(uint64_t address) override;
  void bring_into_cache(std::span<const uint64_t> addresses) override {
    space_.table().expect_addresses(addresses);
  }
  void prefetch(uint64_t address, Urgency urgency, bool writable, Arrived arrived) override;
  bool expect_use(uint64_t address, bool write) override;
  void wake(uint64_t address) override;
  void foresee(std::span<const uint64_t> hints) override;

 private:
  /// They are charged, proven and answered together.
  struct Guesses {
    Urgency urgency{};
    bool writable = false;
    std::vector<uintptr_t> addresses;
    std::vector<Arrived> arrived;
  };

  Urgency at_most(Urgency urgency);
  void send_guesses();

  AddressSpace& space_;
  ProcessMemory& memory_;
  Loader& loader_;
  Placement& placement_;
  Foresight foresight_;
  Guesses guesses_;
  Timer send_;
  Lifetime lifetime_;
};

}  // namespace pagelend::pager
