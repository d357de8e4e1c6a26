#pragma once

#include <cstdint>
#include <string_view>

namespace pagelend::pager {

/// The `number` of a job::Kind::preload. The last answer is `refused`, with a clause about the
/// file, or `accepted`.
enum class PreloadStep : uint8_t {
  /// It has the descriptor of the seal of the file that follows, and no answer.
  show_seal,
  /// It has the file's. Each `done` has the bytes so far, and `accepted` says whom they serve,
  /// unless that is everybody.
  load,
  /// The text is the absolute path that the pin belongs to. Without one, it is the file's own.
  /// Links are
  /// followed only before kEndOfLinks, if it has that.
  load_and_pin,
  /// The text is a path. `accepted` has the number of pins.
  unpin,
};

inline constexpr std::string_view kEndOfLinks = "/./";
/// As the text of a `load`, it has the node only count what is in memory.
inline constexpr const char* kOnlyCount = "count";
/// The refusal of a server's file that has no seal, until the node has known it for a minute.
inline constexpr std::string_view kMayBeUnfinished =
    "a program on its server may still be writing it";
/// How a refusal begins after which another try may succeed.
inline constexpr std::string_view kKeptLosing = "nodes or links keep failing";

}  // namespace pagelend::pager
