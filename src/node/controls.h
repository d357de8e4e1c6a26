#pragma once

#include "node/drain.h"
#include "node/expected_jobs.h"
#include "node/node.h"
#include "node/survey_callers.h"
#include "swap/node_share.h"

namespace pagelend {

/// Answers an administrator's requests: status, survey, drain, expect and set_keys.
class Controls {
 public:
  Controls(Node& node, const swap::NodeShare& swap);

 private:
  std::vector<JobFacts> jobs() const;
  Json status() const;
  std::string status_for_survey() const;

  Node& node_;
  const swap::NodeShare& swap_;
  ExpectedJobs expected_;
  Drain drain_{node_.loop.timers(), node_.cache.epochs, node_.config};
  SurveyCallers callers_{node_.loop.timers(), node_.router, node_.config,
                         node_.cache.epochs.members()};
};

}  // namespace pagelend
