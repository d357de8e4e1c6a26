#pragma once

// What the readers of TOML files in this folder share.

#include <fmt/format.h>
#include <toml++/toml.h>

#include "heap/options/job_options.h"
#include "os/text_file.h"

namespace pagelend {

template <class... Args>
[[noreturn]] void reject(fmt::format_string<Args...> message, Args&&... args) {
  throw std::invalid_argument(fmt::format(message, std::forward<Args>(args)...));
}

inline std::string text_of(const toml::node& value, std::string_view example) {
  if (!value.is_string()) reject("write it in quotes, like \"{}\"", example);
  return value.as_string()->get();
}

/// `example` is a setting, for the message if the file is no TOML.
inline toml::table parse_text(std::string_view text, const std::filesystem::path& file,
                              std::string_view example) {
  try {
    return toml::parse(text);
  } catch (const toml::parse_error& error) {
    reject("{}:{}: {}. Settings look like: {}", file.native(), error.source().begin.line,
           error.description(), example);
  }
}

inline toml::table parse_file(const std::filesystem::path& file, std::string_view example) {
  return parse_text(read_text_file(file), file, example);
}

/// Takes the [[program]] entries out of the file's table. It is in programs_file.cc.
OptionRules take_programs(toml::table& table, const std::filesystem::path& file,
                          OptionSource source);

}  // namespace pagelend
