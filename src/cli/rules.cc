#include "cli/rules.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "abi/slurm_command.h"
#include "config/programs_file.h"
#include "heap/options/default_options.h"
#include "launch/settings.h"

namespace pagelend {
namespace {

constexpr ByOption<const char*> kHelp{{
    "Patches its hot loads to fetch parts of pages: never (off), while that is quicker (auto), or "
    "always. It is your word that no program of the job reads its own code, jumps into the middle "
    "of an instruction or hides system calls (default: auto for listed builds, and else off; see "
    "allow-lines)",
    "Runs ahead of its waiting threads, to fetch their next pages (default: on)",
    "Shares one resident copy of a mapped index with other processes (default: on)",
    "Lends an index that it reads into its heap once for all jobs (default: on)",
}};

Setting checked(Option option, const std::string& word, std::string_view origin) {
  if (word.empty()) return Setting::unset;
  if (const auto setting = setting_of(option, word)) return *setting;
  throw std::invalid_argument(
      fmt::format("{} must be {}, not {:?}", origin, choices_of(option), word));
}

// After `su` or `sudo`, the variables may name a folder that this user cannot enter.
OptionRules users_rules() {
  const std::filesystem::path file = users_programs_file();
  std::error_code unknown;
  return file.is_absolute() && exists(file, unknown) ? read_programs_file(file) : OptionRules();
}

}  // namespace

std::filesystem::path users_programs_file() {
  std::filesystem::path folder = variable("XDG_CONFIG_HOME");
  if (!folder.is_absolute()) folder = home_folder() / ".config";
  return folder / "pagelend" / "programs.toml";
}

void RunRules::add_options(CLI::App& command) {
  for (const Option option : kOptions) {
    std::vector<std::string> words{"on", "always", "auto", "off"};
    std::erase_if(words, [option](const std::string& word) { return !setting_of(option, word); });
    command
        .add_option(fmt::format("--{}", name_of(option)), words_[option],
                    fmt::format("{}. {} sets the same", kHelp[option], variable_of(option)))
        ->check(CLI::IsMember(words));
  }
}

// The parser would check the variables for every command, not only for this one.
OptionRules RunRules::gather(const Target& target) const {
  OptionRules rules{{.source = OptionSource::command_line}, {.source = OptionSource::environment}};
  OptionRule partitions{.source = OptionSource::site};
  for (const Option option : kOptions) {
    rules[0].settings[option] = checked(option, words_[option], name_of(option));
    if (words_[option].empty())
      rules[1].settings[option] =
          checked(option, variable(variable_of(option)), variable_of(option));
    partitions.settings[option] =
        checked(option, variable(variable_of(option, slurm::kSettingPrefix)),
                fmt::format("{} in plugstack.conf", name_of(option)));
  }
  for (const OptionRules& more :
       {users_rules(), target.programs(), OptionRules{partitions}, default_rules()})
    rules.insert(rules.end(), more.begin(), more.end());
  return rules;
}

}  // namespace pagelend
