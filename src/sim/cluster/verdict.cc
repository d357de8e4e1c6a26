#include "sim/cluster/verdict.h"

#include <fmt/format.h>

namespace pagelend::sim {

std::string_view name_of(Promise promise) {
  constexpr std::array<std::string_view, 9> kNames{
      "saved data survives", "newest version",         "disk within the deadline",
      "own demand wins",     "refusal blocks nothing", "recovers",
      "leaves nothing",      "within the limit",       "the job runs"};
  return kNames.at(static_cast<size_t>(promise));
}

void Verdict::broken(Promise promise, NodeIndex node, std::string_view how) {
  if (!failure_.empty()) return;
  failure_ = fmt::format("{}: node {} at {:.6f} s: {}", name_of(promise), node,
                         std::chrono::duration<double>(world_.now()).count(), how);
}

}  // namespace pagelend::sim
