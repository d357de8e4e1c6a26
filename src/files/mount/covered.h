#pragma once

#include <string_view>

namespace pagelend::mount {

/// Whether any process has something mounted on or below that path from the top of a mount of ours.
bool is_covered(std::string_view path);

}  // namespace pagelend::mount
