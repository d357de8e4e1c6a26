#include "node/survey_callers.h"

#include "node/sharing_status.h"

namespace pagelend {

void SurveyCallers::add(const Caller& caller, const AdminServer::Reply& reply) {
  std::deque<Request>& requests = by_user_[caller.uid];
  if (requests.size() == AdminServer::kMaxConnectionsOfUser)
    throw std::runtime_error("too many requests at once: try again");
  requests.push_back({reply});
  if (!std::exchange(is_surveying_, true))
    survey_.start(std::bind_front(&SurveyCallers::finished, this));
}

void SurveyCallers::finished(const Survey::Statuses& statuses) {
  is_surveying_ = false;
  const auto shared = std::make_shared<const Survey::Statuses>(statuses);
  for (auto& [user, requests] : by_user_) {
    for (Request& request : requests) request.statuses = shared;
  }
  answer_.soon();
}

void SurveyCallers::answer_one() {
  const auto is_ready = [](const auto& user) { return user.second.front().statuses != nullptr; };
  auto next = std::find_if(by_user_.upper_bound(last_served_), by_user_.end(), is_ready);
  if (next == by_user_.end()) next = std::ranges::find_if(by_user_, is_ready);
  if (next == by_user_.end()) return;
  const Time began = Time::clock::now();
  last_served_ = next->first;
  const Request& request = next->second.front();
  Survey::Statuses statuses = *request.statuses;
  if (!Caller{.uid = last_served_}.is_admin()) {
    for (std::string& each : statuses) each = status_for_user(std::move(each), last_served_);
  }
  request.reply.ok({{"names", config_.names()}, {"statuses", statuses}});
  next->second.pop_front();
  if (next->second.empty()) by_user_.erase(next);
  answer_.start_in(Time::clock::now() - began);
}

}  // namespace pagelend
