#include "config/host_list.h"

#include <fmt/core.h>

#include <algorithm>
#include <charconv>
#include <stdexcept>

#include "config/config.h"

namespace pagelend {
namespace {

constexpr size_t kMaxNameBytes = 255;

void check_count(size_t count) {
  if (count <= kMaxHosts) return;
  throw std::invalid_argument(fmt::format("the list has over {} entries", kMaxHosts));
}

/// Splits at the commas and spaces outside brackets.
std::vector<std::string_view> split_list(std::string_view list) {
  std::vector<std::string_view> items;
  bool in_brackets = false;
  size_t start = 0;
  for (size_t at = 0; at <= list.size(); ++at) {
    const char letter = at < list.size() ? list[at] : ',';
    if (letter == '[' || letter == ']') in_brackets = letter == '[';
    if (at < list.size() &&
        (in_brackets || (letter != ',' && std::isspace(static_cast<uint8_t>(letter)) == 0)))
      continue;
    if (at > start) items.push_back(list.substr(start, at - start));
    start = at + 1;
  }
  return items;
}

uint32_t parse_number(std::string_view digits, std::string_view range) {
  uint32_t number = 0;
  const auto [rest, error] = std::from_chars(digits.begin(), digits.end(), number);
  if (error == std::errc() && rest == digits.end()) return number;
  throw std::invalid_argument(fmt::format("'{}' is not a number or a range like 1-8", range));
}

/// "08-10,3" gives "08", "09", "10" and "3".
std::vector<std::string> expand_ranges(std::string_view list) {
  std::vector<std::string> numbers;
  for (const std::string_view range : split_list(list)) {
    const size_t dash = range.find('-');
    const std::string_view digits = range.substr(0, dash);
    const size_t first = parse_number(digits, range);
    const size_t last = digits == range ? first : parse_number(range.substr(dash + 1), range);
    if (last < first) {
      throw std::invalid_argument(
          fmt::format("'{}' runs backwards: write {}-{}", range, last, first));
    }
    check_count(numbers.size() + last - first + 1);
    for (size_t number = first; number <= last; ++number) {
      numbers.push_back(fmt::format("{:0{}}", number, digits.size()));
    }
  }
  if (numbers.empty()) throw std::invalid_argument("a range is empty: write it like 1-8");
  return numbers;
}

bool is_name_letter(char letter) {
  return std::isalnum(static_cast<uint8_t>(letter)) != 0 ||
         std::string_view("-._:").find(letter) != std::string_view::npos;
}

std::vector<std::string> expand_pattern(std::string_view pattern) {
  std::vector<std::string> names{""};
  for (std::string_view rest = pattern; !rest.empty();) {
    const size_t close = rest.find(']');
    std::vector<std::string> parts;
    if (rest.front() == '[' && close != std::string_view::npos) {
      parts = expand_ranges(rest.substr(1, close - 1));
      rest.remove_prefix(close + 1);
    } else {
      parts.emplace_back(rest.begin(), std::ranges::find_if_not(rest, is_name_letter));
      rest.remove_prefix(parts.front().size());
    }
    if (parts.front().empty() || names.back().size() + parts.back().size() > kMaxNameBytes) {
      throw std::invalid_argument(
          fmt::format("'{}' is not a host name or a pattern like n[001-800]", pattern));
    }
    check_count(names.size() * parts.size());
    std::vector<std::string> longer;
    for (const std::string& name : names) {
      for (const std::string& part : parts) longer.push_back(name + part);
    }
    names = std::move(longer);
  }
  return names;
}

}  // namespace

std::vector<std::string> expand_host_list(std::string_view list) {
  std::vector<std::string> names;
  for (const std::string_view pattern : split_list(list)) {
    std::ranges::move(expand_pattern(pattern), std::back_inserter(names));
    check_count(names.size());
  }
  return names;
}

std::vector<size_t> expand_numbers(std::string_view list) {
  std::vector<size_t> numbers;
  for (const std::string& digits : expand_ranges(list)) numbers.push_back(std::stoul(digits));
  return numbers;
}

std::string without_leading_zeros(std::string text) {
  if (text.find_first_not_of("0123456789.") != std::string::npos) return text;
  for (size_t at = 0; at + 1 < text.size();) {
    const bool pads = text[at] == '0' && text[at + 1] != '.' && (at == 0 || text[at - 1] == '.');
    pads ? (void)text.erase(at, 1) : (void)++at;
  }
  return text;
}

std::string fold_numbers(const std::vector<size_t>& numbers) {
  std::string list;
  for (size_t first = 0, last = 0; first < numbers.size(); first = ++last) {
    while (last + 1 < numbers.size() && numbers[last + 1] == numbers[last] + 1) ++last;
    list += fmt::format("{}{}", first == 0 ? "" : ",", numbers[first]);
    if (last > first) list += fmt::format("-{}", numbers[last]);
  }
  return list;
}

}  // namespace pagelend
