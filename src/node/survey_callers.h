#pragma once

#include "admin/server.h"
#include "status/survey.h"

namespace pagelend {

/// Those who have asked this node for the whole cluster's status. An answer can have megabytes, so
/// users' answers are written in turns, a slice at a time, and the loop does its other work in
/// between.
class SurveyCallers {
 public:
  /// It asks the hosts of `config`, and the `members` that have been added to the cluster since.
  SurveyCallers(Timers& timers, Router& router, const Config& config,
                const std::vector<Peer>& members)
      : survey_(timers, router, {}),
        config_(config),
        members_(members),
        answer_(timers, [this] { answer_some(); }) {}

  /// Throws if too many of the same user's requests are waiting.
  void add(const Caller& caller, const AdminServer::Reply& reply);

 private:
  struct Result {
    std::string names;
    Survey::Statuses statuses;
  };
  struct Request {
    AdminServer::Reply reply;
    /// Null until its survey has finished.
    std::shared_ptr<const Result> result;
    size_t written = 0;
    std::deque<std::string> text;
  };

  void start();
  void answer_some();

  Survey survey_;
  const Config& config_;
  const std::vector<Peer>& members_;
  /// None is empty.
  std::map<uid_t, std::deque<Request>> by_user_;
  uid_t last_served_ = 0;
  bool is_surveying_ = false;
  Timer answer_;
};

}  // namespace pagelend
