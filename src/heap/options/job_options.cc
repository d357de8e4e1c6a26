#include "heap/options/job_options.h"

#include <algorithm>
#include <nlohmann/json.hpp>

namespace pagelend {

std::string_view name_of(Option option) {
  constexpr std::array kNames{"lines", "scouts", "images", "imports"};
  return kNames.at(static_cast<size_t>(option));
}

std::string_view name_of(Option option, Setting setting) {
  if (setting == Setting::on) return option == Option::lines ? "auto" : "on";
  return setting == Setting::always ? "always" : "off";
}

std::string variable_of(Option option, std::string prefix) {
  for (const char letter : name_of(option)) prefix += static_cast<char>(letter - 'a' + 'A');
  return prefix;
}

std::optional<Setting> setting_of(Option option, std::string_view name) {
  const bool has_always = option == Option::lines || option == Option::scouts;
  for (const Setting setting : {Setting::off, Setting::on, Setting::always}) {
    if (name == name_of(option, setting) && (has_always || setting != Setting::always))
      return setting;
  }
  return std::nullopt;
}

std::string_view choices_of(Option option) {
  if (option == Option::scouts) return "on, always or off";
  return option == Option::lines ? "auto, always or off" : "on or off";
}

std::string text_of(const OptionRules& rules) {
  nlohmann::json all = nlohmann::json::array();
  for (const OptionRule& rule : rules)
    all.push_back({rule.source, rule.settings.values, rule.names, rule.digests, rule.ends_on});
  return all.dump();
}

OptionRules rules_of(std::string_view text) try {
  OptionRules rules;
  for (const nlohmann::json& each : nlohmann::json::parse(text)) {
    OptionRule& rule = rules.emplace_back();
    each.at(0).get_to(rule.source);
    each.at(1).get_to(rule.settings.values);
    each.at(2).get_to(rule.names);
    each.at(3).get_to(rule.digests);
    each.at(4).get_to(rule.ends_on);
    if (rule.source > OptionSource::built_in ||
        std::ranges::max(rule.settings.values) > Setting::always)
      return {};
  }
  return rules;
} catch (const nlohmann::json::exception&) {
  return {};
}

}  // namespace pagelend
