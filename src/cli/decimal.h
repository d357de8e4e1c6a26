#pragma once

#include <CLI/CLI.hpp>

#include "config/host_list.h"

namespace pagelend {

/// Makes every integer option of the command and its subcommands decimal. CLI11 would take
/// `--node 010` for node 8.
inline void read_integers_as_decimal(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    const std::string type = option->get_type_name().substr(0, option->get_type_name().find(':'));
    if (type == "INT" || type == "UINT" || type == "NODE" || type == "PORT") {
      option->transform(without_leading_zeros);
    }
  }
  for (CLI::App* inner : command.get_subcommands({})) read_integers_as_decimal(*inner);
}

}  // namespace pagelend
