// Whatever a scout reports, its policy fetches only evicted pages, and only a window at a time.
#include <set>

#include "ahead/scout_policy.h"
#include "fuzz/input.h"

namespace pagelend::fuzz {
namespace {

using namespace ahead;  // NOLINT(*-using-namespace)

struct Pages : JobPages {
  std::optional<uint64_t> evicted(uint64_t address) override {
    const uint64_t page = address - address % kPageBytes;
    return present.contains(page) ? std::nullopt : std::optional(page);
  }
  void prefetch(uint64_t address, Urgency /*urgency*/, bool /*writable*/,
                Arrived arrived) override {
    PL_CHECK(address % kPageBytes == 0 && present.insert(address).second);
    answers_at_once ? arrived(true) : pending.push_back(std::move(arrived));
    PL_CHECK(pending.size() <= Allowance::kMaxWindow);
  }
  bool expect_use(uint64_t address, bool /*write*/) override { return address % 3 != 0; }

  std::set<uint64_t> present;
  std::vector<Arrived> pending;
  bool answers_at_once = false;
};

void report(ScoutPolicy& policy, Input& input, uint32_t run) {
  Report report{.run = static_cast<uint32_t>(input.usually(run)),
                .ended = input.any<uint8_t>() % 2U,
                .found = static_cast<uint32_t>(input.usually(0)),
                .busy_ns = static_cast<uint32_t>(input.usually(0)),
                .delayed_ns = static_cast<uint32_t>(input.usually(0))};
  const auto sightings = std::span(report.sightings).first(input.below(Report::kMaxSightings + 1));
  uint64_t bits = input.number() * kPageBytes;
  const uint64_t step = input.usually(kPageBytes);
  for (Sighting& sighting : sightings) sighting = std::bit_cast<Sighting>(bits += step);
  policy.reported(report, sightings);
}

}  // namespace

void run(Input& input) {
  Timers timers;
  Pages pages;
  const Allowance allowance;
  Counters counters;
  Commons commons;
  std::optional<ScoutPolicy> policy(std::in_place, timers, pages, allowance, counters,
                                    input.number(), commons);
  for (uint32_t run = 0; !input.empty(); timers.fire_due()) {
    switch (input.below(5)) {
      case 0: {
        const uint64_t page = input.number() * kPageBytes;
        const auto command = policy->stalled({page, page, input.one_in(4)});
        if (!command || command->run == run) break;
        PL_CHECK(command->run == ++run && command->depth <= Allowance::kMaxDepth);
        break;
      }
      case 1:
        timers.set_time(timers.now() + Duration(input.number() % 10'000'000'000));
        for (const auto& arrived : std::exchange(pages.pending, {})) arrived(!input.one_in(16));
        break;
      case 2:
        pages.present.clear();
        pages.answers_at_once = input.one_in(4);
        break;
      default:
        report(*policy, input, run);
    }
  }
  policy.reset();
  for (const auto& arrived : pages.pending) arrived(true);
}

}  // namespace pagelend::fuzz
