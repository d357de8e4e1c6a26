#include "node/survey_callers.h"

#include "config/resolve.h"
#include "node/sharing_status.h"

namespace pagelend {

void SurveyCallers::add(const Caller& caller, const AdminServer::Reply& reply) {
  std::deque<Request>& requests = by_user_[caller.uid];
  if (requests.size() == AdminServer::kMaxConnectionsOfUser)
    throw std::runtime_error("too many requests at once: try again");
  requests.push_back({reply});
  if (!std::exchange(is_surveying_, true)) start();
}

void SurveyCallers::start() {
  std::vector<Host> hosts = config_.hosts;
  std::vector<std::string> names = config_.names();
  std::set<Address> known;
  for (const Host& host : hosts) known.insert(host.address);
  for (const Peer& member : members_) {
    if (known.insert(member.address).second)
      hosts.push_back(
          {.name = names.emplace_back(name_by_address(member.address)), .address = member.address});
  }
  survey_.set_hosts(std::move(hosts));
  survey_.start([this, names = to_text(names)](Survey::Statuses& statuses) {
    is_surveying_ = false;
    const auto result = std::make_shared<const Result>(Result{names, std::move(statuses)});
    for (auto& [user, requests] : by_user_) {
      for (Request& request : requests) {
        if (request.written == 0) request.result = result;
      }
    }
    answer_.soon();
  });
}

void SurveyCallers::answer_some() {
  constexpr size_t kSliceBytes = 64 << 10;
  const auto is_ready = [](const auto& user) { return user.second.front().result != nullptr; };
  auto next = std::find_if(by_user_.upper_bound(last_served_), by_user_.end(), is_ready);
  if (next == by_user_.end()) next = std::ranges::find_if(by_user_, is_ready);
  if (const auto last = by_user_.find(last_served_);
      last != by_user_.end() && last->second.front().written > 0)
    next = last;
  if (next == by_user_.end()) return;
  const Time began = Time::clock::now();
  last_served_ = next->first;
  Request& request = next->second.front();
  const auto& [names, statuses] = *request.result;
  std::string& slice = request.text.emplace_back();
  for (; request.written < statuses.size() && slice.size() < kSliceBytes; ++request.written) {
    const std::string& status = statuses[request.written];
    if (request.written > 0) slice += ',';
    slice += to_text(
        Caller{.uid = last_served_}.is_admin() ? status : status_for_user(status, last_served_));
  }
  if (request.written == statuses.size()) {
    request.text.push_front(R"({"names":)" + names + R"(,"statuses":[)");
    request.text.emplace_back("]}");
    request.reply.ok_in_slices(std::move(request.text));
    next->second.pop_front();
    if (next->second.empty()) by_user_.erase(next);
  }
  answer_.start_in(Time::clock::now() - began);
}

}  // namespace pagelend
