#pragma once

// The agent includes this, so it needs no library.

#include <string_view>

namespace pagelend {

/// Whether the last part of the path fits the pattern, in which `*` stands for any text. The path
/// may be one of /proc's, which marks a file that has been replaced since.
constexpr bool name_fits(std::string_view path, std::string_view pattern) {
  constexpr std::string_view kDeleted = " (deleted)";
  std::string_view name = path;
  if (name.ends_with(kDeleted)) name.remove_suffix(kDeleted.size());
  name.remove_prefix(name.rfind('/') + 1);
  for (bool is_first = true;; is_first = false) {
    const size_t star = pattern.find('*');
    if (star == std::string_view::npos) return is_first ? name == pattern : name.ends_with(pattern);
    const size_t found = name.find({pattern.begin(), pattern.begin() + star});
    if (found == std::string_view::npos || (is_first && found != 0)) return false;
    name.remove_prefix(found + star);
    pattern.remove_prefix(star + 1);
  }
}

}  // namespace pagelend
