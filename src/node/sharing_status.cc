#include "node/sharing_status.h"

#include <fmt/core.h>

#include <ranges>

#include "admin/job_facts.h"

namespace pagelend {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(DirectoryCounters, fetches, wasted_fetches, arrived,
                                   arrived_indirectly, from_disk, lookups, loaded, copied, served,
                                   surplus_dropped)

namespace {

/// A status has to fit in one message.
constexpr size_t kMaxSets = 24;

/// A file's name is its user's text, and need not even be UTF-8.
std::string plain_text(std::string name) {
  std::ranges::replace_if(
      name,
      [](char letter) { return letter < ' ' || letter > '~' || letter == '"' || letter == '\\'; },
      '?');
  return name;
}

// What is left of a JSON string, as it is written.
std::string_view string_at(std::string_view text, size_t start) {
  size_t end = start;
  while (end < text.size() && text[end] != '"') end += text[end] == '\\' ? 2 : 1;
  return text.substr(start, end - start);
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

// A survey has hundreds of statuses, which would take long to parse. No string has a bare quote,
// and keys are sorted, so a job's user follows its command, and its advice, which has programs'
// paths.
std::string status_for_user(std::string status, uid_t user) {
  constexpr std::string_view kLabel = R"("label":")";
  for (size_t at = 0; (at = status.find(kLabel, at)) != std::string::npos;) {
    at += kLabel.size();
    const uint64_t owner = std::strtoull(&status[at], nullptr, 10);
    if (owner != user && owner != Label::kAllUsers) status.erase(at, string_at(status, at).size());
  }
  const auto is_foreign = [&](size_t in_job) {
    constexpr std::string_view kUser = R"("uid":)";
    const size_t owner = status.find(kUser, in_job);
    return owner == std::string::npos ||
           std::strtoull(&status[owner + kUser.size()], nullptr, 10) != user;
  };
  constexpr std::string_view kCommand = R"("command":")";
  for (size_t at = 0; (at = status.find(kCommand, at)) != std::string::npos;) {
    at += kCommand.size();
    const std::string_view command = string_at(status, at);
    if (is_foreign(at + command.size()))
      status.replace(at, command.size(), public_part_of(command));
  }
  constexpr std::string_view kAdvice = R"("advice":[)";
  for (size_t at = 0; (at = status.find(kAdvice, at)) != std::string::npos;) {
    size_t end = at += kAdvice.size();
    while (end < status.size() && status[end] != ']')
      end += status[end] == '"' ? string_at(status, end + 1).size() + 2 : 1;
    if (is_foreign(end)) status.erase(at, end - at);
  }
  return status;
}

Json shared_status(const Directory& directory) {
  const SharedSetReports reports = directory.report();
  std::vector<SetId> largest;
  for (const auto& [id, report] : reports) largest.push_back(id);
  std::ranges::stable_sort(largest, std::greater(), [](auto& id) { return Layout(id).pages(); });
  uint64_t unlisted_pinned = 0;
  for (const SetId& id : largest | std::views::drop(kMaxSets))
    unlisted_pinned += reports.at(id).pinned;
  largest.resize(std::min(largest.size(), kMaxSets));
  Json sets = Json::array();
  for (const SetId& id : largest) {
    const SharedSetReport& report = reports.at(id);
    sets.push_back(
        {{"id", fmt::format("{:016x}", id.high)},
         {"label", fmt::format("{}:{}", report.label.user, plain_text(report.label.path))},
         {"bytes", Layout(id).pages() * kPageBytes},
         {"readers", report.readers},
         {"in_memory_bytes", report.in_memory * kPageBytes},
         {"hosted_bytes", report.hosted * kPageBytes},
         {"kept_bytes", report.kept * kPageBytes},
         {"pinned_bytes", report.pinned * kPageBytes},
         {"popular_copy_bytes", report.popular_copies * kPageBytes},
         {"surplus_copy_bytes", report.surplus_copies * kPageBytes}});
  }
  return {{"shared", sets},
          {"unlisted_shared", reports.size() - largest.size()},
          {"unlisted_pinned_bytes", unlisted_pinned * kPageBytes}};
}

}  // namespace pagelend
