#include <fmt/core.h>

#include "admin/accounts.h"
#include "admin/client.h"
#include "cli/options.h"
#include "cli/target.h"

namespace pagelend {

void add_account_command(CLI::App& app) {
  struct Arguments {
    Target target;
    Account wanted;
  };
  CLI::App& command = *app.add_subcommand(
      "account", "Print what a Slurm job has lately used on this node, if it has overflowed");
  const auto arguments = std::make_shared<Arguments>();
  arguments->target.add_options(command);
  command.add_option("JOB", arguments->wanted.slurm_id, "Its id")->required();
  command.add_option("UID", arguments->wanted.uid, "The number of its user")->required();
  command.callback([arguments] {
    const Json answer = admin_call(arguments->target.run_dir(), "account", arguments->wanted, 5s);
    if (answer.empty()) return;
    const Account account = answer;
    fmt::print("peak={}M borrowed={}M lost={:.1f}s\n", account.peak_bytes >> 20U,
               account.borrowed_bytes >> 20U, static_cast<double>(account.lost_us) / 1e6);
  });
}

}  // namespace pagelend
