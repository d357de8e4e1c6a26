#include "config/programs_file.h"

#include <fcntl.h>

#include <algorithm>
#include <csignal>
#include <map>
#include <sstream>

#include "config/toml_file.h"
#include "os/fd.h"

namespace pagelend {
namespace {

constexpr const char* kStart = "each entry starts with the line [[program]]";
constexpr const char* kExample = "name = \"bwa\"";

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

std::vector<std::string> digests_of(const toml::node& value) {
  constexpr size_t kDigits = 64;
  std::vector<std::string> digests = texts_of(value, "480b8cce...");
  for (std::string& digest : digests) {
    std::ranges::transform(digest, digest.begin(), [](char digit) { return std::tolower(digit); });
    if (digest.size() != kDigits || digest.find_first_not_of("0123456789abcdef") != digest.npos)
      reject("{:?} is not the {} digits that sha256sum prints", digest, kDigits);
  }
  return digests;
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
  if (key == "digests") return void(rule.digests = digests_of(value));
  if (key == "texts" || key == "without" || key == "libraries") {
    reject(
        "a build is now known by its digests. Remove this setting, and run 'pagelend allow-lines "
        "PROGRAM' for each build that is to have lines");
  }
  if (key == "ends_on") return void(rule.ends_on = signals_of(value));
  for (const Option option : kOptions) {
    if (key != name_of(option)) continue;
    const auto setting = setting_of(option, value.value_exact<std::string>().value_or(""));
    if (!setting) reject("write {}, in quotes", choices_of(option));
    return void(rule.settings[option] = *setting);
  }
  reject(
      "a program has only: name digests ends_on lines scouts images imports. "
      "Any other setting stands above the first [[program]]");
}

const char* fault_of(const OptionRule& rule) {
  if (rule.names.empty()) return "add its executable's name, like name = \"bwa\"";
  if (std::ranges::max(rule.settings.values) == Setting::unset && rule.digests.empty())
    return "it sets no option: add one, like lines = \"auto\"";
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

std::string entry_of(const std::string& name, const std::vector<ListedFile>& files) {
  std::ostringstream text;
  text << "\n[[program]]\nname = " << toml::value(name) << "\nlines = \"auto\"\ndigests = [\n";
  for (const auto& [path, digest] : files) text << fmt::format("  \"{}\",  # {:?}\n", digest, path);
  return text.str() + "]\n";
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
    reject("{}: its entries take {} bytes, and may take {}: remove those of old builds",
           file.native(), bytes, kMaxRulesBytesOfFile);
  }
  table.erase("program");
  return rules;
}

OptionRules read_programs_file(const std::filesystem::path& file) {
  toml::table table = parse_file(file, kExample);
  OptionRules rules = take_programs(table, file, OptionSource::user);
  if (table.empty()) return rules;
  const toml::key& stray = table.begin()->first;
  reject("{}:{}: {}: {}", file.native(), stray.source().begin.line, stray.str(), kStart);
}

// It appends, so that the file keeps its comments, its owner and its rights.
bool list_build(const std::filesystem::path& file, const std::vector<ListedFile>& files) {
  const Fd out(must(open(file.c_str(), O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0644),
                    "cannot write {}", file.native()));
  const std::string name = std::filesystem::path(files.front().path).filename();
  const auto has_build = [&](const OptionRule& rule) {
    const auto has = [&](const auto& each) {
      return std::ranges::count(rule.digests, each.digest);
    };
    return std::ranges::count(rule.names, name) > 0 && std::ranges::all_of(files, has);
  };
  const std::string before = read_text_file(file);
  toml::table table = parse_text(before, file, kExample);
  if (std::ranges::any_of(take_programs(table, file, OptionSource::user), has_build)) return false;
  const std::string entry = entry_of(name, files);
  table = parse_text(before + entry, file, kExample);
  take_programs(table, file, OptionSource::user);
  const ssize_t written =
      must(write(out.get(), entry.data(), entry.size()), "cannot write {}", file.native());
  if (written == std::ssize(entry)) return true;
  std::ignore = ftruncate(out.get(), lseek(out.get(), 0, SEEK_CUR) - written);
  throw std::system_error(ENOSPC, std::generic_category(), "cannot write " + file.native());
}

}  // namespace pagelend
