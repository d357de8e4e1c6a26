#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "admin/client.h"
#include "cli/target.h"
#include "os/units.h"

namespace pagelend {
namespace {

struct VolumeOptions {
  Target target;
  std::string name;
  std::string size;
  bool json = false;
  bool strict = false;
  bool force = false;
};

// The node carries a change out however long the disk takes, so giving up would report a failure
// that is none.
Json change(const VolumeOptions& options, const std::string& verb, Json request = {}) {
  request["name"] = options.name;
  return admin_call(options.target.run_dir(), verb, request, std::chrono::years(1));
}

void create(const VolumeOptions& options) {
  const Json volume = change(options, options.strict ? "volume_create_strict" : "volume_create",
                             {{"size_bytes", parse_size(options.size)}});
  fmt::print("{}\n", volume.at("uri").get<std::string>());
}

void list(const VolumeOptions& options) {
  const Json volumes = admin_call(options.target.run_dir(), "volume_list");
  if (options.json) {
    fmt::print("{}\n", to_text(volumes, 2));
    return;
  }
  size_t width = 4;
  for (const Json& volume : volumes) {
    width = std::max(width, volume.at("name").get<std::string>().size());
  }
  constexpr const char* kRow = "{:{}}  {:>10}  {:>10}  {:>7}  {}\n";
  fmt::print(kRow, "NAME", width, "SIZE", "ON DISK", "CLIENTS", "URI");
  for (const Json& volume : volumes) {
    fmt::print(kRow, volume.at("name").get<std::string>(), width,
               format_size(volume.at("size_bytes")), format_size(volume.at("stored_bytes")),
               volume.at("clients").get<size_t>(), volume.at("uri").get<std::string>());
    if (volume.value("strict", false)) {
      fmt::print("  strict, witnessed by");
      for (const Json& witness : volume.at("witnesses"))
        fmt::print(" {}", witness.at("address").get<std::string>());
      fmt::print("\n");
    }
    const std::string state = volume.at("state");
    if (state != "ok") fmt::print("  {}\n", state);
  }
}

void remove(const VolumeOptions& options) { change(options, "volume_delete"); }

void replace_witnesses(const VolumeOptions& options) {
  change(options, "volume_replace_witnesses", {{"force", options.force}});
}

void accept_loss(const VolumeOptions& options) {
  if (change(options, "volume_accept_loss").value("recorded", true)) return;
  fmt::print(stderr,
             "pagelend: volume {} is too damaged to be written, so this holds only until the node "
             "restarts. "
             "Copy what can be read to a new volume\n",
             options.name);
}

}  // namespace

void add_volume_command(CLI::App& app) {
  CLI::App* volume = app.add_subcommand("volume", "Manage durable volumes, which NBD clients use");
  volume->require_subcommand(1);
  const auto options = std::make_shared<VolumeOptions>();
  const auto add = [&](const char* verb, const char* help, void (*action)(const VolumeOptions&)) {
    CLI::App* command = volume->add_subcommand(verb, help);
    options->target.add_options(*command);
    command->callback([options, action] { action(*options); });
    return command;
  };

  CLI::App* command = add("create", "Create a volume of zeros and print its NBD URI", create);
  command->add_option("NAME", options->name, "Letters, digits, '.', '_' and '-'")->required();
  command->add_option("SIZE", options->size, "Such as 512M or 2G")->required();
  command->add_flag("--strict", options->strict,
                    "Never serve an old copy: flushes and restarts wait for other nodes");

  add("list", "List your volumes on the node", list)
      ->add_flag("--json", options->json, "Print JSON");

  add("accept-loss", "Use an outdated volume as it is, without its newer writes", accept_loss)
      ->add_option("NAME", options->name, "The volume")
      ->required();

  command = add("replace-witnesses", "Replace the silent witnesses of a strict volume",
                replace_witnesses);
  command->add_option("NAME", options->name, "The volume")->required();
  command->add_flag("--force", options->force,
                    "Even if too few are left to tell whether this copy is the newest");

  add("delete", "Delete a volume and all its data", remove)
      ->add_option("NAME", options->name, "The volume")
      ->required();
}

}  // namespace pagelend
