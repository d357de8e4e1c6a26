#include <fmt/core.h>

#include "cli/cluster_choice.h"
#include "status/job_list.h"

namespace pagelend {

void add_jobs_command(CLI::App& app) {
  struct Arguments {
    ClusterChoice cluster;
    bool json = false;
  };
  CLI::App& jobs = *app.add_subcommand("jobs", "List the cluster's jobs, their memory and waits");
  const auto arguments = std::make_shared<Arguments>();
  arguments->cluster.add_options(jobs);
  jobs.add_flag("--json", arguments->json, "Print every figure, as one line of JSON");
  jobs.callback([arguments] {
    const Json status = arguments->cluster.status_source()();
    fmt::print("{}", arguments->json ? to_text(job_list(status)) + '\n' : job_list_text(status));
  });
}

}  // namespace pagelend
