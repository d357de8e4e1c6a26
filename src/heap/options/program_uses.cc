#include "heap/options/program_uses.h"

#include <filesystem>
#include <nlohmann/json.hpp>

namespace pagelend::pager {
namespace {

/// A report must fit a datagram.
constexpr size_t kMaxPrograms = 8;
constexpr size_t kMaxNameBytes = 48;
constexpr size_t kMaxPathsBytes = 400;

struct Use {
  Use(const kept::ProgramUse& kept, Option option)
      : setting(static_cast<Setting>(kept.settings.at(static_cast<size_t>(option)))),
        source(static_cast<OptionSource>(kept.sources.at(static_cast<size_t>(option)))),
        outcome(static_cast<OptionOutcome>(kept.outcomes.at(static_cast<size_t>(option)))) {}

  Setting setting;
  OptionSource source;
  OptionOutcome outcome;
};

const char* name_of(OptionSource source) {
  constexpr std::array kNames{"the command line",         "the environment",  "the user's file",
                              "the site's configuration", "the shipped list", "default"};
  return kNames.at(static_cast<size_t>(source));
}

constexpr ByOption<const char*> kWhyNotNeeded{{
    "too few of its misses were scattered reads of pages that lenders had",
    "none of its threads waited for long enough",
    "it mapped no index that had to be paged, unless a note says otherwise",
    "it evicted nothing of an index that another job had read too",
}};

const char* clause_of(Option option, OptionOutcome outcome) {
  switch (outcome) {
    case OptionOutcome::handles_signals:
      return "it has signal handlers";
    case OptionOutcome::traced:
      return "a debugger or a tracer is attached to it";
    case OptionOutcome::raw_calls:
      return "it or one of its libraries may make raw memory system calls, or cannot be searched";
    case OptionOutcome::agent_refused:
      return "it has a seccomp filter or a limit on its addresses, has called dlclose, or does "
             "something else that lines cannot follow";
    case OptionOutcome::old_processor:
      return "the processor or the kernel lacks rdfsbase";
    case OptionOutcome::no_hot_loads:
      return "most of its waits are not at a few instructions that can be redirected";
    case OptionOutcome::unreadable:
      return "the node cannot read its executable or a library, to see whether that is listed";
    case OptionOutcome::unlisted:
      return "its executable or a library is not listed";
    case OptionOutcome::cannot_watch:
      return "the node cannot start one, as without perf_event_open: see 'pagelend doctor'";
    case OptionOutcome::no_runner:
      return "the process cannot safely share its memory with a scout; see the limits of run-ahead";
    case OptionOutcome::few_tasks:
      return "its cgroup has room for too few more tasks";
    case OptionOutcome::no_seat:
      return option == Option::lines
                 ? "the node has all the caches that its memory allows"
                 : "the node has all the scouts that its cores and memory allow";
    case OptionOutcome::no_spare_core:
      return "the machine has no spare core";
    case OptionOutcome::no_gain:
      return "they foresaw too few of its pages to pay";
    default:
      return kWhyNotNeeded[option];
  }
}

std::string why_unused(Option option, Use use) {
  if (use.setting != Setting::off) return clause_of(option, use.outcome);
  if (use.source != OptionSource::built_in) return fmt::format("{} says off", name_of(use.source));
  return option == Option::lines ? "it is not a listed program" : "they are off by default";
}

std::string for_shell(const std::string& word) {
  const auto is_plain = [](unsigned char letter) {
    return std::isalnum(letter) != 0 || std::string_view("/._+-").find(letter) != std::string::npos;
  };
  if (std::ranges::all_of(word, is_plain)) return word;
  std::string quoted = "'";
  for (const char letter : word) quoted += letter == '\'' ? "'\\''" : std::string(1, letter);
  return quoted + "'";
}

// The command finds most libraries by itself, so those that do not fit are left out.
std::string paths_to_list(const std::string& program, const std::vector<std::string>& unlisted) {
  std::string paths = for_shell(program);
  if (paths.size() > kMaxPathsBytes) return "PROGRAM";
  for (const std::string& path : unlisted) {
    const std::string word = ' ' + for_shell(path);
    if (path != program && paths.size() + word.size() <= kMaxPathsBytes) paths += word;
  }
  return paths;
}

// A record's text is the program's name, a slash, and what `paths_to_list` has given.
std::string_view text_of(const kept::Record<kept::ProgramUse>& record) {
  return {reinterpret_cast<const char*>(record.tail().data()), record.tail().size()};
}

std::string advice_of(std::string_view text, Option option, Use use) {
  if (use.outcome == OptionOutcome::not_needed || use.outcome == OptionOutcome::used) return {};
  const std::string_view program = text.substr(0, text.find('/'));
  const std::string command =
      fmt::format("pagelend allow-lines {}", text.substr(program.size() + 1));
  if (use.setting != Setting::off) {
    return fmt::format(
        "{} got no {}: {}{}", program, name_of(option), clause_of(option, use.outcome),
        use.outcome == OptionOutcome::unlisted ? ". If it never reads its own code, run: " + command
                                               : "");
  }
  if (use.outcome != OptionOutcome::would_help) return {};
  if (option == Option::lines) {
    return fmt::format(
        "'--lines auto' may make {} quicker, if no program of the job reads its own "
        "code. To give lines to this build alone, run: {}",
        program, command);
  }
  return fmt::format("'--{} {}' may make {} quicker. It has none now, since {}", name_of(option),
                     name_of(option, Setting::on), program, why_unused(option, use));
}

}  // namespace

ProgramUses::ProgramUses(const kept::Place& place) : job_(place.owner) {
  if (!place.earlier) return;
  if (const auto rules = place.earlier->newest<kept::OptionRules>()) set_rules(rules->text());
  for (const auto& use : place.earlier->all<kept::ProgramUse>())
    uses_.try_emplace(std::string(use.text().substr(0, use.text().find('/'))), job_, *use,
                      kept::tail_of(use.text()));
}

void ProgramUses::set_rules(std::string_view text) {
  if (text.size() > kMaxRulesBytes) return;
  rules_ = std::make_shared<OptionRules>(rules_of(text));
  rules_record_ = {job_, {}, kept::tail_of(text)};
}

void ProgramUses::tell(const Choices& choices, const ByOption<OptionOutcome>& outcomes,
                       const std::vector<std::string>& unlisted) {
  const std::string name =
      std::filesystem::path(choices.path).filename().native().substr(0, kMaxNameBytes);
  if (name.empty() || (uses_.size() == kMaxPrograms && !uses_.contains(name))) return;
  const std::string text = name + '/' + paths_to_list(choices.path, unlisted);
  kept::Record<kept::ProgramUse>& record = uses_[name];
  if (!record || (!unlisted.empty() && text != text_of(record)))
    record = {job_, record ? *record : kept::ProgramUse{}, kept::tail_of(text)};
  kept::ProgramUse& use = *record;
  for (const Option option : kOptions) {
    if (outcomes[option] < Use(use, option).outcome) continue;
    const auto at = static_cast<size_t>(option);
    use.settings.at(at) = static_cast<uint8_t>(choices.options[option].setting);
    use.sources.at(at) = static_cast<uint8_t>(choices.options[option].source);
    use.outcomes.at(at) = static_cast<uint8_t>(outcomes[option]);
  }
}

nlohmann::json ProgramUses::report() const {
  nlohmann::json programs = nlohmann::json::object();
  for (const auto& [name, record] : uses_) {
    for (const Option option : kOptions) {
      const Use use(*record, option);
      nlohmann::json& entry = programs[name][std::string(name_of(option))];
      entry = {{"setting", name_of(option, use.setting)},
               {"set_by", name_of(use.source)},
               {"used", use.outcome == OptionOutcome::used}};
      if (use.outcome != OptionOutcome::used) entry["why_not"] = why_unused(option, use);
    }
  }
  return programs;
}

std::vector<std::string> ProgramUses::advice() const {
  std::vector<std::string> advice;
  for (const auto& [name, record] : uses_) {
    // Where lines serve, scouts often have little left to gain.
    const bool has_lines = Use(*record, Option::lines).outcome == OptionOutcome::used;
    for (const Option option : kOptions) {
      const Use use(*record, option);
      std::string sentence = advice_of(text_of(record), option, use);
      if (!sentence.empty() && !(has_lines && use.outcome == OptionOutcome::no_gain))
        advice.push_back(std::move(sentence));
    }
  }
  return advice;
}

}  // namespace pagelend::pager
