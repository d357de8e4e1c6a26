#include "config/programs_file.h"

#include <algorithm>
#include <csignal>
#include <map>

#include "config/toml_file.h"

namespace pagelend {
namespace {

constexpr const char* kStart = "each entry starts with the line [[program]]";

std::vector<std::string> texts_of(const toml::node& value, std::string_view example) {
  std::vector<std::string> texts;
  if (const toml::array* list = value.as_array()) {
    for (const toml::node& item : *list) texts.push_back(text_of(item, example));
  } else {
    texts.push_back(text_of(value, example));
  }
  if (std::ranges::count(texts, "") > 0) reject("it is empty. Write one like \"{}\"", example);
  return texts;
}

std::vector<std::string> names_of(const toml::node& value, std::string_view example) {
  std::vector<std::string> names = texts_of(value, example);
  for (const std::string& name : names) {
    if (name.find_first_of(std::string_view("/\0", 2)) != std::string::npos)
      reject("write a file's name without its folder, like \"{}\"", example);
    if (name.starts_with(' ') || name.ends_with(' ')) reject("remove the space in {:?}", name);
  }
  return names;
}

// A handler of a fault is not among them: it may look where the thread stands.
uint64_t signals_of(const toml::node& value) {
  const std::map<std::string, unsigned> numbers{
      {"SIGHUP", SIGHUP},   {"SIGINT", SIGINT},   {"SIGQUIT", SIGQUIT}, {"SIGTERM", SIGTERM},
      {"SIGPIPE", SIGPIPE}, {"SIGUSR1", SIGUSR1}, {"SIGUSR2", SIGUSR2}, {"SIGXCPU", SIGXCPU}};
  uint64_t signals = 0;
  for (const std::string& name : texts_of(value, "SIGTERM")) {
    if (!numbers.contains(name))
      reject("write SIGHUP, SIGINT, SIGQUIT, SIGTERM, SIGPIPE, SIGUSR1, SIGUSR2 or SIGXCPU");
    signals |= uint64_t{1} << (numbers.at(name) - 1);
  }
  return signals;
}

void set(OptionRule& rule, std::string_view key, const toml::node& value) {
  if (key == "name") return void(rule.names = names_of(value, "bwa"));
  if (key == "texts") return void(rule.texts = texts_of(value, "Usage: bwa mem"));
  if (key == "without") return void(rule.without = texts_of(value, "dlopen"));
  if (key == "libraries") return void(rule.libraries = names_of(value, "libbwa.so*"));
  if (key == "ends_on") return void(rule.ends_on = signals_of(value));
  for (const Option option : kOptions) {
    if (key != name_of(option)) continue;
    const auto setting = setting_of(option, value.value_exact<std::string>().value_or(""));
    if (!setting) reject("write {}, in quotes", choices_of(option));
    return void(rule.settings[option] = *setting);
  }
  reject(
      "a program has only: name texts without libraries ends_on lines scouts images imports. "
      "Any other setting stands above the first [[program]]");
}

const char* fault_of(const OptionRule& rule) {
  if (rule.names.empty()) return "add its executable's name, like name = \"bwa\"";
  if (std::ranges::max(rule.settings.values) == Setting::unset)
    return "it sets no option: add one, like lines = \"auto\"";
  if (!rule.libraries.empty() && rule.settings[Option::lines] < Setting::on)
    return R"(libraries count only beside lines = "auto" or "always")";
  if (rule.ends_on != 0 && rule.settings[Option::lines] < Setting::on)
    return R"(ends_on counts only beside lines = "auto" or "always")";
  return nullptr;
}

OptionRule rule_of(const toml::table& entry, const std::filesystem::path& file,
                   OptionSource source) {
  OptionRule rule{.source = source};
  for (const auto& [key, value] : entry) {
    try {
      set(rule, key.str(), value);
    } catch (const std::invalid_argument& error) {
      reject("{}:{}: {}: {}", file.native(), key.source().begin.line, key.str(), error.what());
    }
  }
  if (const char* fault = fault_of(rule))
    reject("{}:{}: program: {}", file.native(), entry.source().begin.line, fault);
  return rule;
}

}  // namespace

OptionRules take_programs(toml::table& table, const std::filesystem::path& file,
                          OptionSource source) {
  OptionRules rules;
  const toml::node* entries = table.get("program");
  if (entries == nullptr) return rules;
  if (!entries->is_array_of_tables())
    reject("{}:{}: program: {}", file.native(), entries->source().begin.line, kStart);
  for (const toml::node& entry : *entries->as_array())
    rules.push_back(rule_of(*entry.as_table(), file, source));
  if (const size_t bytes = text_of(rules).size(); bytes > kMaxRulesBytesOfFile) {
    reject("{}: its entries take {} bytes, and may take {}: shorten their texts, or remove some",
           file.native(), bytes, kMaxRulesBytesOfFile);
  }
  table.erase("program");
  return rules;
}

OptionRules read_programs_file(const std::filesystem::path& file) {
  toml::table table = parse_file(file, "name = \"bwa\"");
  OptionRules rules = take_programs(table, file, OptionSource::user);
  if (table.empty()) return rules;
  const toml::key& stray = table.begin()->first;
  reject("{}:{}: {}: {}", file.native(), stray.source().begin.line, stray.str(), kStart);
}

}  // namespace pagelend
