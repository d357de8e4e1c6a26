#pragma once

#include <CLI/CLI.hpp>

#include "config/config.h"
#include "os/units.h"

namespace pagelend {

/// Adds an option whose text `parse` turns into `value`, which must outlive the parsing.
template <class Value, class Parse>
CLI::Option* add_parsed_option(CLI::App& command, const std::string& name, Value& value,
                               const Parse& parse, const std::string& help) {
  const auto assign = [&value, parse = std::function<Value(const std::string&)>(parse),
                       name](const std::string& text) {
    try {
      value = parse(text);
    } catch (const std::invalid_argument& error) {
      throw CLI::ValidationError(name, error.what());
    }
  };
  return command.add_option_function<std::string>(name, assign, help);
}

inline CLI::Option* add_size_option(CLI::App& command, const std::string& name, uint64_t& bytes,
                                    const std::string& help) {
  return add_parsed_option(command, name, bytes, parse_size, help)->type_name("SIZE");
}

inline CLI::Option* add_time_option(CLI::App& command, const std::string& name, Duration& time,
                                    const std::string& help) {
  return add_parsed_option(command, name, time, parse_duration, help)->type_name("TIME");
}

/// Adds an option that takes one of a few words.
template <class Value>
CLI::Option* add_choice_option(CLI::App& command, const std::string& name, Value& value,
                               const std::map<std::string, Value>& choices,
                               const std::string& help) {
  std::string words;
  for (const auto& [word, choice] : choices) words += (words.empty() ? "" : "|") + word;
  const auto parse = [choices, words](const std::string& word) {
    if (!choices.contains(word)) throw std::invalid_argument("write one of " + words);
    return choices.at(word);
  };
  return add_parsed_option(command, name, value, parse, help)->type_name(words);
}

/// Adds a positional that takes one or more words exactly as they are, and returns what gives them
/// after the parsing. CLI11 would split "[a,b]" in two, and only a validator sees it before that.
inline auto add_words_option(CLI::App& command, const std::string& name, const std::string& help) {
  const auto seen = std::make_shared<std::vector<std::string>>();
  const CLI::Option* option =
      command.validate_positionals()
          ->add_option(name, help)
          ->type_name("TEXT")
          ->expected(1, -1)
          ->allow_extra_args()
          ->required()
          ->each([seen](std::string word) { seen->push_back(std::move(word)); });
  return [&command, option, seen] {
    return std::vector(seen->begin(),
                       seen->begin() + std::ranges::count(command.parse_order(), option));
  };
}

/// Adds --config, and sets `file` to its default.
inline void add_config_option(CLI::App& command, std::string& file) {
  file = kDefaultConfigFile;
  command.add_option("--config", file, "The site's configuration")
      ->type_name("FILE")
      ->envname("PAGELEND_CONFIG")
      ->capture_default_str();
}

inline void add_host_option(CLI::App& command, std::string& name) {
  command.add_option("--host", name, "Which of hosts this is, if several are this machine")
      ->type_name("NAME");
}

}  // namespace pagelend
