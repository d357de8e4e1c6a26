#pragma once

#include "node/expected_jobs.h"
#include "node/node.h"
#include "status/survey.h"

namespace pagelend {

/// Answers an administrator's requests: status, survey, drain, expect and set_keys.
class Controls {
 public:
  explicit Controls(Node& node);

 private:
  Json status() const;
  void survey(const AdminServer::Reply& reply);

  Node& node_;
  ExpectedJobs expected_;
  Survey survey_;
};

}  // namespace pagelend
