#include "heap/options/program_uses.h"

#include <nlohmann/json.hpp>

namespace pagelend::pager {
namespace {

/// A report must fit a datagram.
constexpr size_t kMaxPrograms = 8;
constexpr size_t kMaxNameBytes = 48;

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
    case OptionOutcome::hot_loads_in_library:
      return "it waits in a library that its entry does not name";
    case OptionOutcome::unusual_library:
      return "it has a preload or another unusual library, which may read its code. If none does, "
             "give it lines by an entry in programs.toml, or by '--lines auto'";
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

std::string advice_of(const std::string& program, Option option, Use use) {
  if (use.outcome == OptionOutcome::not_needed || use.outcome == OptionOutcome::used) return {};
  if (use.setting != Setting::off)
    return fmt::format("{} got no {}: {}", program, name_of(option),
                       clause_of(option, use.outcome));
  if (use.outcome != OptionOutcome::would_help) return {};
  return fmt::format("'--{} {}' may make {} quicker{}. It has none now, since {}", name_of(option),
                     name_of(option, Setting::on), program,
                     option == Option::lines ? ", if no program of the job reads its own code. An "
                                               "entry in programs.toml gives lines to it alone"
                                             : "",
                     why_unused(option, use));
}

}  // namespace

ProgramUses::ProgramUses(const kept::Place& place) : job_(place.owner) {
  if (!place.earlier) return;
  if (const auto rules = place.earlier->newest<kept::OptionRules>()) set_rules(rules->text());
  for (const auto& use : place.earlier->all<kept::ProgramUse>())
    uses_.try_emplace(std::string(use.text()), job_, *use, kept::tail_of(use.text()));
}

void ProgramUses::set_rules(std::string_view text) {
  if (text.size() > kMaxRulesBytes) return;
  rules_ = std::make_shared<OptionRules>(rules_of(text));
  rules_record_ = {job_, {}, kept::tail_of(text)};
}

void ProgramUses::tell(const Choices& choices, const ByOption<OptionOutcome>& outcomes) {
  const std::string name = choices.program.substr(0, kMaxNameBytes);
  if (name.empty() || (uses_.size() == kMaxPrograms && !uses_.contains(name))) return;
  kept::ProgramUse& use =
      *uses_.try_emplace(name, job_, kept::ProgramUse{}, kept::tail_of(name)).first->second;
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
      std::string sentence = advice_of(name, option, use);
      if (!sentence.empty() && !(has_lines && use.outcome == OptionOutcome::no_gain))
        advice.push_back(std::move(sentence));
    }
  }
  return advice;
}

}  // namespace pagelend::pager
