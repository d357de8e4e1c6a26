#include "heap/options/program_match.h"

#include <fcntl.h>

#include <algorithm>
#include <cstring>
#include <filesystem>
#include <functional>

#include "config/name_pattern.h"

namespace pagelend::pager {
namespace {

/// Searching makes them resident. A larger executable fits no rule that has texts.
constexpr size_t kMaxSearchedBytes = size_t{32} << 20U;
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

/// A process's executable, which is read only if a rule has its name. It is read from the process's
/// memory, since the node may have no right to open a file in a container or on a server.
class Executable {
 public:
  explicit Executable(const ProcessHandle& process)
      : process_(process), path_(path_of_executable(process)) {}

  const std::string& path() const { return path_; }

  std::optional<KernelMapping::File> file() {
    return mappings().empty() ? std::nullopt : std::optional(mappings().front().file);
  }

  bool fits(const OptionRule& rule) {
    if (!fits_any(path_, rule.names)) return false;
    if (rule.texts.empty() && rule.without.empty()) return true;
    const std::string& all = content();
    const auto has = [&all](const std::string& text) {
      return memmem(all.data(), all.size(), text.data(), text.size()) != nullptr;
    };
    return !all.empty() && std::ranges::all_of(rule.texts, has) &&
           std::ranges::none_of(rule.without, has);
  }

 private:
  const std::vector<KernelMapping>& mappings() {
    if (mappings_) return *mappings_;
    mappings_ = read_mappings(process_, "maps");
    std::erase_if(*mappings_, [this](const KernelMapping& mapping) {
      return mapping.name != path_ || mapping.writable || mapping.shared || !mapping.readable;
    });
    return *mappings_;
  }

  // It is empty unless all could be read.
  const std::string& content() {
    if (content_) return *content_;
    std::string& content = content_.emplace();
    const Fd memory = process_.open("mem", O_RDONLY);
    for (const KernelMapping& mapping : mappings()) {
      const size_t start = content.size();
      const size_t bytes = mapping.range.bytes();
      if (start + bytes > kMaxSearchedBytes) return content = {};
      content.resize(start + bytes);
      if (pread(memory.get(), &content[start], bytes, static_cast<off_t>(mapping.range.start)) !=
          static_cast<ssize_t>(bytes)) {
        return content = {};
      }
    }
    return content;
  }

  const ProcessHandle& process_;
  std::string path_;
  std::optional<std::vector<KernelMapping>> mappings_;
  std::optional<std::string> content_;
};

/// What a script exports for a program takes the place of what `pagelend run` had. An agent of
/// 0.4.0 gives no `variables`.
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

bool PatchableFiles::has(const KernelMapping& code) const {
  return are_all || code.file == executable || fits_any(code.name, libraries);
}

Choices choose_for_any(const OptionRules& rules) {
  Choices choices;
  for (const Option option : kOptions) {
    const OptionRule* rule = first_to_set(option, rules, [](const OptionRule&) { return true; });
    if (rule == nullptr || !rule->is_for_all()) continue;
    // The process's own environment may yet forbid changes to its code.
    if (option == Option::lines && rule->source != OptionSource::command_line) continue;
    choices.options[option] = {rule->settings[option], rule->source};
    if (option == Option::lines) choices.patchable.are_all = true;
  }
  return choices;
}

Choices choose_for(const ProcessHandle& process, const std::string& variables,
                   const OptionRules& rules) {
  const OptionRules own = with_own_variables(process, variables, rules);
  Executable executable(process);
  if (executable.path().empty()) return choose_for_any(own);
  Choices choices{.program = std::filesystem::path(executable.path()).filename()};
  for (const Option option : kOptions) {
    const OptionRule* rule =
        first_to_set(option, own, std::bind_front(&Executable::fits, &executable));
    if (rule == nullptr) continue;
    choices.options[option] = {rule->settings[option], rule->source};
    if (option != Option::lines) continue;
    choices.patchable = rule->is_for_all() ? PatchableFiles{.are_all = true}
                                           : PatchableFiles{.executable = executable.file(),
                                                            .libraries = rule->libraries};
    choices.patchable.needs_usual_libraries = rule->source == OptionSource::shipped;
  }
  // It is a fact about the program, so it holds also where the command line has set lines.
  for (const OptionRule& rule : rules) {
    if (rule.ends_on != 0 && executable.fits(rule)) choices.ends_on |= rule.ends_on;
  }
  return choices;
}

}  // namespace pagelend::pager
