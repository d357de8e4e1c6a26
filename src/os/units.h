#pragma once

#include <string>
#include <string_view>

#include "core/base/types.h"

namespace pagelend {

// The parsers throw std::invalid_argument, with a message that shows the right form.

/// "4096", "64M", "1.5G", "48 GB" or "48GiB". Every unit is a power of 1024, as in Slurm.
uint64_t parse_size(std::string_view text);

/// The same, but any size except 0 needs a unit, since Slurm's users would mean megabytes.
uint64_t parse_borrow(std::string_view text);

/// "150us", "500ms", "2s", "10m", "1h" or "0".
Duration parse_duration(std::string_view text);

/// A time that is fit to be an epoch's length.
Duration parse_epoch(std::string_view text);

/// For people: "512 B", "63.5 MiB".
std::string format_size(uint64_t bytes);

/// For people: "150 us", "8.2 ms", "3.0 s".
std::string format_duration(Duration duration);

}  // namespace pagelend
