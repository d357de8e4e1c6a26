#include "launch/rules.h"

#include <fmt/format.h>
#include <pwd.h>
#include <unistd.h>

#include <CLI/CLI.hpp>

#include "config/default_options.h"
#include "config/programs_file.h"

namespace pagelend {
namespace {

constexpr ByOption<const char*> kVariables{
    {"PAGELEND_LINES", "PAGELEND_SCOUTS", "PAGELEND_IMAGES", "PAGELEND_IMPORTS"}};
constexpr ByOption<const char*> kHelp{{
    "Patches its hot loads to fetch parts of pages: never (off), while that is quicker (auto), or "
    "always (default: auto for listed programs, such as kraken2, and else off)",
    "Runs ahead of its waiting threads, to fetch their next pages (default: on)",
    "Shares one resident copy of a mapped index with other processes (default: on)",
    "Lends an index that it reads into its heap once for all jobs (default: on)",
}};

std::string variable(const char* name) {
  const char* value = std::getenv(name);
  return value != nullptr ? value : "";
}

Setting checked(Option option, const std::string& word, std::string_view origin) {
  if (word.empty()) return Setting::unset;
  if (const auto setting = setting_of(option, word)) return *setting;
  throw std::invalid_argument(
      fmt::format("{} must be {}, not {:?}", origin, choices_of(option), word));
}

// `srun --export=NONE` and services leave HOME out.
std::filesystem::path home_folder() {
  if (const std::string home = variable("HOME"); !home.empty()) return home;
  const passwd* account = getpwuid(getuid());  // NOLINT(concurrency-mt-unsafe)
  return account != nullptr ? account->pw_dir : "";
}

// After `su` or `sudo`, the variables may name a folder that this user cannot enter.
OptionRules users_rules() {
  std::filesystem::path folder = variable("XDG_CONFIG_HOME");
  if (!folder.is_absolute()) folder = home_folder() / ".config";
  const std::filesystem::path file = folder / "pagelend" / "programs.toml";
  std::error_code unknown;
  return file.is_absolute() && exists(file, unknown) ? read_programs_file(file) : OptionRules();
}

}  // namespace

void RunRules::add_options(CLI::App& command) {
  for (const Option option : kOptions) {
    using Words = std::vector<std::string>;
    command
        .add_option(fmt::format("--{}", name_of(option)), words_[option],
                    fmt::format("{}. {} sets the same", kHelp[option], kVariables[option]))
        ->check(CLI::IsMember(option == Option::lines ? Words{"always", "auto", "off"}
                                                      : Words{"on", "off"}));
  }
}

// The parser would check the variables for every command, not only for this one.
OptionRules RunRules::gather(const Target& target) const {
  OptionRules rules{{.source = OptionSource::command_line}, {.source = OptionSource::environment}};
  for (const Option option : kOptions) {
    rules[0].settings[option] = checked(option, words_[option], name_of(option));
    if (words_[option].empty())
      rules[1].settings[option] = checked(option, variable(kVariables[option]), kVariables[option]);
  }
  for (const OptionRules& more : {users_rules(), target.programs(), default_rules()})
    rules.insert(rules.end(), more.begin(), more.end());
  return rules;
}

}  // namespace pagelend
