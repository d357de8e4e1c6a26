#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace pagelend {

// The parsers throw std::invalid_argument, also for a list of over kMaxHosts.

/// Expands a list in Slurm's notation, such as "n[001-800],gpu7" or "rack[1-2]n[1,3-4]".
std::vector<std::string> expand_host_list(std::string_view list);

/// Expands numbers and ranges, such as "0-9,12".
std::vector<size_t> expand_numbers(std::string_view list);

/// The reverse, for sorted numbers.
std::string fold_numbers(const std::vector<size_t>& numbers);

/// Drops the zeros that pad a number or the parts of an IPv4 address, which the C library would
/// take for marks of octal: "127.0.0.010" gives "127.0.0.10". Any other text stays as it is.
std::string without_leading_zeros(std::string text);

}  // namespace pagelend
