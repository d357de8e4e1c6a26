#include "node/sharing_status.h"

#include <fmt/core.h>

namespace pagelend {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(DirectoryCounters, fetches, wasted_fetches, arrived,
                                   arrived_indirectly, from_disk, lookups, loaded, copied, served,
                                   surplus_dropped)

namespace {

/// A status has to fit in one message.
constexpr size_t kMaxSets = 24;

/// A file's name is its user's text, and need not even be UTF-8.
std::string printable(std::string name) {
  std::ranges::replace_if(
      name,
      [](char letter) { return letter < ' ' || letter > '~' || letter == '"' || letter == '\\'; },
      '?');
  return name;
}

}  // namespace

Json directory_status(const Directory& directory, const Epochs& epochs) {
  std::set<Peer> named;
  for (auto& [id, report] : directory.report()) named.merge(report.named);
  Json status = directory.counters();
  status["holders_named"] = named.size();
  status["dead_holders_named"] =
      std::ranges::count_if(named, [&](const Peer& peer) { return !epochs.is_member(peer); });
  return status;
}

// A survey has hundreds of statuses, which would take long to parse. No string has a bare quote.
std::string without_others_labels(std::string status, uid_t user) {
  constexpr std::string_view kKey = R"("label":")";
  for (size_t at = 0; (at = status.find(kKey, at)) != std::string::npos;) {
    at += kKey.size();
    const uint64_t owner = std::strtoull(&status[at], nullptr, 10);
    if (owner != user && owner != Label::kAllUsers) status.erase(at, status.find('"', at) - at);
  }
  return status;
}

Json shared_status(const Directory& directory) {
  const SharedSetReports reports = directory.report();
  std::vector<SetId> largest;
  for (const auto& [id, report] : reports) largest.push_back(id);
  std::ranges::stable_sort(largest, std::greater(), [](auto& id) { return Layout(id).pages(); });
  largest.resize(std::min(largest.size(), kMaxSets));
  Json sets = Json::array();
  for (const SetId& id : largest) {
    const SharedSetReport& report = reports.at(id);
    sets.push_back(
        {{"id", fmt::format("{:016x}", id.high)},
         {"label", fmt::format("{}:{}", report.label.user, printable(report.label.path))},
         {"bytes", Layout(id).pages() * kPageBytes},
         {"readers", report.readers},
         {"in_memory_bytes", report.in_memory * kPageBytes},
         {"hosted_bytes", report.hosted * kPageBytes},
         {"kept_bytes", report.kept * kPageBytes},
         {"pinned_bytes", report.pinned * kPageBytes},
         {"popular_copy_bytes", report.popular_copies * kPageBytes},
         {"surplus_copy_bytes", report.surplus_copies * kPageBytes}});
  }
  return sets;
}

}  // namespace pagelend
