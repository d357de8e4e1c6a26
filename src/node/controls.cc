#include "node/controls.h"

#include <spdlog/spdlog.h>

#include "node/node_status.h"
#include "node/sharing_status.h"

namespace pagelend {

Controls::Controls(Node& node, const swap::NodeShare& swap)
    : node_(node), swap_(swap), expected_(node.cache) {
  node.router.on<StatusRequest>([this](const Peer& from, StatusRequest& request, Bytes) {
    drain_.obey(request.order);
    const StatusReply reply{request, status_for_survey()};
    if (reply.status.size() <= StatusReply::kMaxStatusBytes) node_.router.send(from, reply);
  });
  node.admin.on("status", [this](const Json&, const Caller& caller) {
    return caller.is_admin() ? status()
                             : Json::parse(status_for_user(to_text(status()), caller.uid));
  });
  node.admin.on(kOwnJobVerb, [this](const Json&, const Caller& caller) {
    const std::vector<JobFacts> all = jobs();
    const auto own = std::ranges::find(all, caller.pid, &JobFacts::pid);
    return own != all.end() ? own->with_advice() : Json();
  });
  node.admin.on("account", [this](const Json& request, const Caller&) {
    for (const Account& each : node_.pager.accounts()) {
      if (each.uid == request.at("uid") &&
          each.slurm_id == request.at("slurm_id").get<std::string>())
        return Json(each);
    }
    return Json::object();
  });
  node.admin.on_slow("survey",
                     [this](const Json&, const Caller& caller, const AdminServer::Reply& reply) {
                       callers_.add(caller, reply);
                     });

  const auto on_order = [&node](const char* verb, std::function<void(const Json&)> obey) {
    node.admin.on(verb, [obey = std::move(obey)](const Json& request, const Caller& caller) {
      caller.require_admin();
      obey(request);
      return Json::object();
    });
  };
  on_order("drain", [this](const Json& request) { drain_.set(request.at("on")); });
  node.admin.on("lasting_drain", [this](const Json& request, const Caller& caller) {
    caller.require_admin();
    drain_.obey({request.at("number"), request.at("on")});
    return status();
  });
  on_order("expect", [this](const Json& request) {
    expected_.add(request.at("name"), request.at("bytes").get<uint64_t>() / kPageBytes,
                  Duration(request.at("within_ns").get<int64_t>()));
  });
  on_order("job_ended", [this](const Json& request) { expected_.remove(request.at("name")); });
  on_order("set_keys", [this](const Json& request) {
    const KeyRing keys = request.at("keys");
    if (keys.empty() || keys.size() > kMaxKeys) throw std::runtime_error("wrong number of keys");
    node_.transport.set_keys(keys);
    node_.transport.cover_payloads(request.value("has_changed", true));
    if (request.contains("indexes_key")) node_.seals.set_key(request["indexes_key"]);
    spdlog::info("reloaded the key file; keys in it: {}", keys.size());
  });
}

std::vector<JobFacts> Controls::jobs() const {
  std::vector<JobFacts> jobs = node_.pager.jobs();
  std::ranges::copy(swap_.jobs(), std::back_inserter(jobs));
  std::ranges::stable_sort(jobs, std::greater(), &JobFacts::touched_bytes);
  return jobs;
}

Json Controls::status() const {
  constexpr size_t kMostListed = 256;
  constexpr size_t kMostAccounts = 16;
  Json status = node_status(node_);
  status["drain"] = drain_.status();
  status["expected_jobs"] = expected_.size();
  status["jobs"] = status["jobs"].get<size_t>() + swap_.jobs().size();
  std::vector<JobFacts> listed = jobs();
  uint64_t licensed = 0;
  std::map<uid_t, uint64_t> lent_by_user;
  for (const JobFacts& job : listed) {
    licensed += job.is_licensed ? job.resident_bytes + job.lent_bytes : 0;
    if (job.has_overflowed || job.lent_bytes > 0) lent_by_user[job.uid] += job.lent_bytes;
  }
  status["lent_by_user"] = lent_by_user;
  status["licensed_bytes"] = licensed;
  std::vector<Account> accounts = node_.pager.accounts();
  accounts.resize(std::min(accounts.size(), kMostAccounts));
  status["accounts"] = accounts;
  listed.resize(std::min(listed.size(), kMostListed));
  status["job_list"] = Json::array();
  for (const JobFacts& job : listed) status["job_list"].push_back(job.with_advice());
  return status;
}

// The smallest jobs are left out until it fits in one message.
std::string Controls::status_for_survey() const {
  Json status = this->status();
  auto& listed = status["job_list"].get_ref<Json::array_t&>();
  std::string text = to_text(status);
  while (text.size() > StatusReply::kMaxStatusBytes && !listed.empty()) {
    listed.resize(listed.size() * 3 / 4);
    text = to_text(status);
  }
  return text;
}

}  // namespace pagelend
