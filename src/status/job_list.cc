#include "status/job_list.h"

#include <fmt/core.h>
#include <pwd.h>

#include <map>

#include "admin/job_facts.h"
#include "config/host_list.h"
#include "os/units.h"
#include "status/totals.h"

namespace pagelend {
namespace {

std::string name_of(uid_t uid) {
  passwd entry{};
  passwd* found = nullptr;
  std::array<char, 16384> text{};
  getpwuid_r(uid, &entry, text.data(), text.size(), &found);
  return found != nullptr ? entry.pw_name : std::to_string(uid);
}

std::string clock_text(uint64_t microseconds) {
  const uint64_t seconds = microseconds / 1'000'000;
  return fmt::format("{}:{:02}:{:02}", seconds / 3600, seconds / 60 % 60, seconds % 60);
}

std::string omissions(const Json& status, size_t listed) {
  std::vector<size_t> silent;
  for (const Json& node : status["nodes"]) {
    if (!is_up(node)) silent.push_back(node["id"]);
  }
  const double unlisted = total(status, "/jobs") - static_cast<double>(listed);
  return (unlisted > 0 ? fmt::format("Not listed: {:.0f} more jobs\n", unlisted) : "") +
         (silent.empty() ? "" : fmt::format("No answer from nodes {}\n", fold_numbers(silent)));
}

}  // namespace

Json job_list(const Json& status, bool names_users) {
  Json jobs = Json::array();
  std::map<uid_t, std::string> users;
  for (const Json& node : status.at("nodes")) {
    for (const Json& told : node.value("job_list", Json::array())) {
      JobFacts facts;
      try {
        facts = told;
      } catch (const Json::exception&) {
        continue;  // It is counted among those that are not listed.
      }
      if (!users.contains(facts.uid))
        users[facts.uid] = names_users ? name_of(facts.uid) : std::to_string(facts.uid);
      jobs.emplace_back(facts).update({{"node", node.at("name")},
                                       {"user", users[facts.uid]},
                                       {"advice", told.value("advice", Json::array())},
                                       {"waiting_share", facts.waiting_share()}});
    }
  }
  return jobs;
}

std::string job_list_text(const Json& status, bool names_users) {
  constexpr auto kRow = "{:<16} {:>7} {:<10} {:<12} {:>9} {:>10} {:>10} {:>10} {:>5} {:<11}  {}\n";
  const Json jobs = job_list(status, names_users);
  std::string text = fmt::format(kRow, "NODE", "PID", "USER", "SLURM", "TIME", "USES", "HERE",
                                 "LENT", "LOST", "BOUND_BY", "COMMAND");
  for (const Json& job : jobs) {
    const JobFacts facts = job;
    text += fmt::format(kRow, job["node"].get<std::string>(), facts.pid, printable(job["user"]),
                        facts.slurm_id.empty() ? "-" : printable(facts.slurm_id),
                        clock_text(facts.wall_us), format_size(facts.touched_bytes),
                        format_size(facts.resident_bytes), format_size(facts.lent_bytes),
                        fmt::format("{:.0f}%", 100 * facts.waiting_share()),
                        facts.bound_by == Bound::nothing ? "-" : job["bound_by"].get<std::string>(),
                        printable(facts.command));
  }
  return text + omissions(status, jobs.size());
}

std::string slowest_jobs_text(const Json& status) {
  constexpr size_t kMostShown = 5;
  std::multimap<double, Json, std::greater<>> slowest;
  for (const Json& node : status.at("nodes")) {
    if (!node.contains("job_list")) continue;
    for (const Json& job : node["job_list"]) {
      if (!job.contains("bound_by") || job["bound_by"] == "nothing") continue;
      slowest.emplace(figure(job, "/lost_us") / std::max(figure(job, "/wall_us"), 1.0),
                      Json{{"name", node["name"]}, {"up", true}, {"job_list", Json::array({job})}});
      if (slowest.size() > kMostShown) slowest.erase(std::prev(slowest.end()));
    }
  }
  Json nodes = Json::array();
  for (const auto& [lost, node] : slowest) nodes.push_back(node);
  if (nodes.empty()) return "";
  return "\nThe slowest jobs:\n" + job_list_text({{"nodes", nodes}}, false);
}

}  // namespace pagelend
