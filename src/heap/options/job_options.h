#pragma once

// The options that are chosen for each process of a job. See docs/reference/options.md.

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace pagelend {

// The values of these enums are in kept records, so a change needs a new job::kProtocolVersion.

enum class Option : uint8_t { lines, scouts, images, imports };
inline constexpr std::array kOptions{Option::lines, Option::scouts, Option::images,
                                     Option::imports};

/// For lines, `on` is spelt "auto". Only they and scouts can be `always`.
enum class Setting : uint8_t { unset, off, on, always };

/// Who has made a rule, the strongest first.
enum class OptionSource : uint8_t { command_line, environment, user, site, shipped, built_in };

/// What has come of an option in a process. If several are true, the last says most.
enum class OptionOutcome : uint8_t {
  not_needed,
  // Of scouts.
  no_seat,
  no_gain,
  no_spare_core,
  few_tasks,
  cannot_watch,
  no_runner,
  // Of lines.
  no_hot_loads,
  unreadable,
  unlisted,
  traced,
  handles_signals,
  agent_refused,
  raw_calls,
  old_processor,
  // Of any.
  would_help,
  used,
};

/// One value for each option.
template <class T>
struct ByOption {
  T& operator[](Option option) { return values.at(static_cast<size_t>(option)); }
  const T& operator[](Option option) const { return values.at(static_cast<size_t>(option)); }

  std::array<T, kOptions.size()> values{};
};

/// Sets options for the processes that run one program, or for all.
struct OptionRule {
  /// It holds whatever a process runs.
  bool is_for_all() const { return names.empty(); }

  OptionSource source = OptionSource::built_in;
  /// The executable's name fits one of these, as in `name_fits`.
  std::vector<std::string> names;
  /// Those of files that are known never to read a program's code, as sha256sum prints them.
  std::vector<std::string> digests;
  /// Lines may be used beside handlers of these signals, which only tidy up and end the process.
  /// Signal 1 is the lowest bit.
  uint64_t ends_on = 0;
  ByOption<Setting> settings;
};

/// For each option, the first rule that fits a process and sets it wins. With none it is off.
using OptionRules = std::vector<OptionRule>;

std::string_view name_of(Option option);
std::string_view name_of(Option option, Setting setting);
/// Such as PAGELEND_LINES.
std::string variable_of(Option option, std::string prefix = "PAGELEND_");
/// Nothing unless the option has a setting of that name.
std::optional<Setting> setting_of(Option option, std::string_view name);
/// The names of the option's settings, for a message.
std::string_view choices_of(Option option);

/// The rules travel to the node as this text, which has no zero byte, and it keeps them so.
inline constexpr size_t kMaxRulesBytes = 16000;
/// The most for the site's, and for the user's. That leaves room for the rest.
inline constexpr size_t kMaxRulesBytesOfFile = 7000;
std::string text_of(const OptionRules& rules);
/// Any user may have written the text. One that makes no sense has no rules.
OptionRules rules_of(std::string_view text);

}  // namespace pagelend
