#include <fmt/core.h>

#include "admin/client.h"
#include "cli/options.h"
#include "config/config_file.h"
#include "wire/key_file.h"

namespace pagelend {
namespace {

void add_keygen(CLI::App& app) {
  struct Arguments {
    std::string file = kDefaultKeyFile;
    std::optional<KeyStep> step;
  };
  CLI::App& keygen = *app.add_subcommand("keygen", "Make the cluster's key, or change it");
  const auto arguments = std::make_shared<Arguments>();
  keygen.add_option("FILE", arguments->file, "The key file")->capture_default_str();
  add_choice_option(keygen, "--step", arguments->step,
                    {{"add", KeyStep::add},
                     {"use", KeyStep::use},
                     {"drop", KeyStep::drop},
                     {"forget", KeyStep::forget}},
                    "Change the key of a running cluster: add, then use, then drop. After a leak, "
                    "forget then gives up the indexes in memory");
  keygen.callback([arguments] {
    const auto& [file, step] = *arguments;
    if (step) {
      change_key_file(file, *step);
      fmt::print("Changed {}. Copy it to every node, and run 'pagelend reload' on each.\n", file);
    } else {
      const std::filesystem::path folder = std::filesystem::absolute(file).parent_path();
      std::error_code error;
      create_directories(folder, error);
      if (error) throw std::system_error(error, "cannot create " + folder.native());
      generate_key_file(file);
      fmt::print("Wrote {}. Copy it to every node, readable by root only.\n", file);
    }
  });
}

/// The command reads the file, because a node may have been given only a copy, by --key.
void add_reload(CLI::App& app) {
  CLI::App& reload = *app.add_subcommand("reload", "Give this machine's node the present key file");
  const auto config_file = std::make_shared<std::string>();
  add_config_option(reload, *config_file);
  reload.callback([config_file] {
    const Config config = read_config_as_client(*config_file);
    admin_call(config.run_dir, "set_keys",
               {{"keys", load_key_file(config.key_file)},
                {"has_changed", has_changed_key(config.key_file)},
                {"indexes_key", load_indexes_key(config.key_file)}});
  });
}

}  // namespace

void add_key_command(CLI::App& app) {
  add_keygen(app);
  add_reload(app);
}

}  // namespace pagelend
