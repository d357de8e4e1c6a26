#include "os/units.h"

#include <fmt/core.h>

#include <cctype>
#include <charconv>
#include <cmath>
#include <map>
#include <optional>
#include <stdexcept>

namespace pagelend {
namespace {

using Units = std::map<std::string, double, std::less<>>;

/// A decimal number times its unit, if the text is that and the product fits in 62 bits.
std::optional<double> parse_quantity(std::string_view text, const Units& units) {
  double number = 0;
  const auto [rest, error] =
      std::from_chars(text.begin(), text.end(), number, std::chars_format::fixed);
  std::string unit;
  for (const char letter : std::string_view(rest, text.end())) {
    if (letter != ' ') unit += static_cast<char>(std::tolower(static_cast<uint8_t>(letter)));
  }
  if (error != std::errc()) return std::nullopt;
  if (number == 0 && unit.empty()) return 0;
  const auto found = units.find(unit);
  if (found == units.end()) return std::nullopt;
  const double value = std::round(number * found->second);
  if (std::isnan(value) || value < 0 || value > 0x1p62) return std::nullopt;
  return value;
}

}  // namespace

uint64_t parse_size(std::string_view text) {
  Units units{{"", 1}, {"b", 1}};
  double factor = 1;
  for (const std::string prefix : {"k", "m", "g", "t"}) {
    factor *= 1024;
    units[prefix] = units[prefix + "b"] = units[prefix + "ib"] = factor;
  }
  if (const auto bytes = parse_quantity(text, units)) return static_cast<uint64_t>(*bytes);
  throw std::invalid_argument(fmt::format("'{}' is not a size: write it like 64M or 1.5G", text));
}

uint64_t parse_borrow(std::string_view text) {
  const uint64_t bytes = parse_size(text);
  if (text.find_first_not_of("0123456789. ") == std::string_view::npos &&
      text.find_first_of("123456789") != std::string_view::npos) {
    throw std::invalid_argument(fmt::format("'{0}' needs a unit: write {0}M or {0}G", text));
  }
  return bytes;
}

Duration parse_duration(std::string_view text) {
  const Units units{{"us", 1e3}, {"ms", 1e6},   {"s", 1e9},
                    {"m", 60e9}, {"min", 60e9}, {"h", 3600e9}};
  if (const auto ns = parse_quantity(text, units)) return Duration(static_cast<int64_t>(*ns));
  throw std::invalid_argument(
      fmt::format("'{}' is not a time: write it like 150us, 500ms, 2s or 10m", text));
}

Duration parse_epoch(std::string_view text) {
  const Duration epoch = parse_duration(text);
  if (epoch < 250ms || epoch > 5s) throw std::invalid_argument("choose from 250ms to 5s");
  return epoch;
}

std::string format_size(uint64_t bytes) {
  if (bytes < 1024) return fmt::format("{} B", bytes);
  auto value = static_cast<double>(bytes) / 1024;
  for (const char* unit : {"KiB", "MiB", "GiB"}) {
    if (value < 1024) return fmt::format("{:.1f} {}", value, unit);
    value /= 1024;
  }
  return fmt::format("{:.1f} TiB", value);
}

std::string format_duration(Duration duration) {
  if (duration < 1ms) return fmt::format("{} us", duration / 1us);
  // fmt 9 drops the decimal of a long double that it rounds up to a power of ten.
  if (duration < 1s) return fmt::format("{:.1f} ms", static_cast<double>(duration / 1.0ms));
  return fmt::format("{:.1f} s", static_cast<double>(duration / 1.0s));
}

}  // namespace pagelend
