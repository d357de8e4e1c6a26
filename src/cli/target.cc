#include "cli/target.h"

#include "cli/options.h"
#include "cluster/layout.h"
#include "config/config_file.h"

namespace pagelend {
namespace {

Config site_of(const std::string& file) {
  const bool has_none = file == kDefaultConfigFile && !std::filesystem::exists(file);
  return has_none ? Config() : read_config_as_client(file);
}

}  // namespace

void Target::add_options(CLI::App& command) {
  auto* in_dir = command.add_option("--dir", dir, "A local cluster's folder")->type_name("DIR");
  auto* number = command.add_option("--node", node, "The node's number in that cluster");
  in_dir->needs(number);
  number->needs(in_dir)->type_name("NODE");
  number->check(CLI::Range(size_t{0}, ClusterOptions::kMaxNodes - 1).description(""));
  add_config_option(command, config_file);
}

std::filesystem::path Target::run_dir() const {
  if (!dir.empty()) return ClusterLayout::open(dir).run_dir(node);
  return site_of(config_file).run_dir;
}

IndexFolders Target::indexes() const {
  return dir.empty() ? site_of(config_file).indexes : ClusterLayout::open(dir).indexes();
}

Duration Target::restart_wait() const {
  return (dir.empty() ? site_of(config_file) : ClusterLayout::open(dir).config(node)).restart_wait;
}

uid_t Target::sealer() const {
  return (dir.empty() ? site_of(config_file) : ClusterLayout::open(dir).config(node)).sealer;
}

bool Target::pages_on_old_kernel() const {
  return dir.empty() && site_of(config_file).page_on_old_kernel;
}

OptionRules Target::programs() const {
  return dir.empty() ? site_of(config_file).programs : OptionRules();
}

}  // namespace pagelend
