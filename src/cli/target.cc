#include "cli/target.h"

#include <CLI/CLI.hpp>

namespace pagelend {

void Target::add_options(CLI::App& command) {
  auto* in_dir = command.add_option("--dir", dir, "A local cluster's folder")->type_name("DIR");
  auto* number = command.add_option("--node", node, "The node's number in that cluster");
  in_dir->needs(number);
  number->needs(in_dir)->type_name("NODE");
}

std::filesystem::path Target::run_dir() const {
  if (dir.empty()) return kDefaultRunDir;
  return std::filesystem::absolute(dir) / std::to_string(node);
}

}  // namespace pagelend
