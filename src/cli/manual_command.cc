#include <fmt/core.h>

#include <CLI/CLI.hpp>

namespace pagelend {
namespace {

std::string roff(std::string_view text) {
  std::string escaped = "\\&";
  for (const char letter : text) {
    if (letter == '-' || letter == '\\') escaped += '\\';
    escaped += letter;
  }
  return escaped;
}

void print_option(const CLI::Option& option) {
  const std::string type = option.get_type_name();
  const bool takes_value = option.nonpositional() && option.get_expected_min() > 0;
  fmt::print(".TP\n\\fB{}\\fR \\fI{}\\fR\n{}", roff(option.get_name()),
             roff(takes_value ? type.substr(0, type.find(':')) : ""),
             roff(option.get_description()));
  if (option.get_required()) fmt::print(" (required)");
  if (!option.get_default_str().empty())
    fmt::print(" (default {})", roff(option.get_default_str()));
  fmt::print(".\n");
}

void print_commands(const CLI::App& parent, const std::string& path) {
  for (const CLI::App* command : parent.get_subcommands({})) {
    if (command->get_group().empty()) continue;
    const std::string name = path + " " + command->get_name();
    fmt::print(".SS {}\n{}.\n", name, roff(command->get_description()));
    for (const CLI::Option* option : command->get_options()) {
      if (option != command->get_help_ptr() && !option->get_group().empty()) print_option(*option);
    }
    print_commands(*command, name);
  }
}

}  // namespace

void add_manual_command(CLI::App& app) {
  app.add_subcommand("manual", "Print the commands and their options for the man page")
      ->group("")
      ->callback([&app] { print_commands(app, "pagelend"); });
}

}  // namespace pagelend
