#include "admin/client.h"
#include "cli/options.h"
#include "cli/target.h"

namespace pagelend {
namespace {

/// A scheduler waits for its hooks, so a node that does not answer is soon given up on.
constexpr Duration kTimeout = 1s;

struct Arguments {
  Target target;
  std::string name;
  uint64_t bytes = std::numeric_limits<uint64_t>::max();
  Duration within = 60s;
  bool ended = false;
};

}  // namespace

void add_expect_command(CLI::App& app) {
  CLI::App& expect =
      *app.add_subcommand("expect", "Tell a node to keep memory for a job that is coming");
  const auto arguments = std::make_shared<Arguments>();
  arguments->target.add_options(expect);
  expect.add_option("JOB", arguments->name, "Any name, such as the scheduler's job id")->required();
  add_size_option(expect, "--memory", arguments->bytes, "What the job will take (default: all)");
  add_time_option(expect, "--within", arguments->within, "How long to keep it (default 60s)");
  expect.add_flag("--ended", arguments->ended, "The job has ended: lend its memory again");
  expect.callback([arguments] {
    admin_call(arguments->target.run_dir(), arguments->ended ? "job_ended" : "expect",
               {{"name", arguments->name},
                {"bytes", arguments->bytes},
                {"within_ns", arguments->within.count()}},
               kTimeout);
  });
}

}  // namespace pagelend
