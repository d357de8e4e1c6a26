#include "heap/options/program_match.h"

#include <fcntl.h>

#include <algorithm>
#include <filesystem>

#include "heap/options/name_pattern.h"

namespace pagelend::pager {
namespace {

constexpr size_t kMaxEnvironmentBytes = size_t{2} << 20U;

bool fits_any(const std::string& path, const std::vector<std::string>& patterns) {
  return std::ranges::any_of(patterns, [&](const auto& each) { return name_fits(path, each); });
}

std::string path_of_executable(const ProcessHandle& process) {
  return process.look_inside([](pid_t thread) {
    std::error_code unknown;
    return std::filesystem::read_symlink(fmt::format("/proc/{}/exe", thread), unknown).native();
  });
}

/// What a script exports for a program takes the place of what `pagelend run` had.
OptionRules with_own_variables(const ProcessHandle& process, const std::string& variables,
                               OptionRules rules) {
  const auto rule = std::ranges::find(rules, OptionSource::environment, &OptionRule::source);
  if (rule == rules.end()) return rules;
  const Fd file = process.open("environ", O_RDONLY);
  std::string all = '\0' + variables + '\0';
  std::array<char, 16384> part{};
  for (ssize_t got = 0;
       all.size() < kMaxEnvironmentBytes && (got = read(file.get(), part.data(), part.size())) > 0;)
    all.append(part.data(), got);
  for (const Option option : kOptions) {
    const std::string start = '\0' + variable_of(option) + '=';
    const size_t at = all.find(start);
    if (at == std::string::npos) continue;
    rule->settings[option] =
        setting_of(option, &all[at + start.size()]).value_or(rule->settings[option]);
  }
  return rules;
}

template <class Fits>
const OptionRule* first_to_set(Option option, const OptionRules& rules, Fits fits) {
  const auto found = std::ranges::find_if(rules, [&](const OptionRule& rule) {
    return rule.settings[option] != Setting::unset && (rule.is_for_all() || fits(rule));
  });
  return found != rules.end() ? &*found : nullptr;
}

}  // namespace

Choices choose_for_any(const OptionRules& rules) {
  Choices choices;
  for (const Option option : kOptions) {
    const OptionRule* rule = first_to_set(option, rules, [](const OptionRule&) { return true; });
    if (rule == nullptr || !rule->is_for_all()) continue;
    // The process's own environment may yet forbid changes to its code.
    if (option == Option::lines && rule->source != OptionSource::command_line) continue;
    choices.options[option] = {rule->settings[option], rule->source};
    if (option == Option::lines)
      choices.may_change_any_code = rule->settings[option] != Setting::off;
  }
  return choices;
}

Choices choose_for(const ProcessHandle& process, const std::string& variables,
                   const OptionRules& rules) {
  const OptionRules own = with_own_variables(process, variables, rules);
  Choices choices{.path = path_of_executable(process)};
  if (choices.path.empty()) return choose_for_any(own);
  const auto fits = [&](const OptionRule& rule) { return fits_any(choices.path, rule.names); };
  for (const Option option : kOptions) {
    if (const OptionRule* rule = first_to_set(option, own, fits))
      choices.options[option] = {rule->settings[option], rule->source};
  }
  const auto [lines, source] = choices.options[Option::lines];
  if (lines == Setting::off) return choices;
  // An entry or a partition's setting only says when a listed build gets lines.
  choices.may_change_any_code = source <= OptionSource::environment;
  for (const OptionRule& rule : rules) {
    choices.digests.insert(choices.digests.end(), rule.digests.begin(), rule.digests.end());
    // It is a fact about the program, so it holds also where the command line has set lines.
    if (fits(rule)) choices.ends_on |= rule.ends_on;
  }
  return choices;
}

}  // namespace pagelend::pager
