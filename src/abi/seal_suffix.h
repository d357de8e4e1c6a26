#pragma once

namespace pagelend {

/// The seal of NAME is in the same folder, and is called "." and NAME and this.
inline constexpr const char* kSealSuffix = ".pagelend-seal";

}  // namespace pagelend
