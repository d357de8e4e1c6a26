#pragma once

#include "admin/server.h"
#include "status/survey.h"

namespace pagelend {

/// Those who have asked this node for the whole cluster's status. An answer can have megabytes, so
/// users get theirs in turns, and the loop does its other work in between.
class SurveyCallers {
 public:
  SurveyCallers(Timers& timers, Survey& survey, const Config& config)
      : survey_(survey), config_(config), answer_(timers, [this] { answer_one(); }) {}

  /// Throws if too many of the same user's requests are waiting.
  void add(const Caller& caller, const AdminServer::Reply& reply);

 private:
  struct Request {
    AdminServer::Reply reply;
    /// Null until its survey has finished.
    std::shared_ptr<const Survey::Statuses> statuses;
  };

  void finished(const Survey::Statuses& statuses);
  void answer_one();

  Survey& survey_;
  const Config& config_;
  /// None is empty.
  std::map<uid_t, std::deque<Request>> by_user_;
  uid_t last_served_ = 0;
  bool is_surveying_ = false;
  Timer answer_;
};

}  // namespace pagelend
