#pragma once

#include <cstdint>

namespace pagelend::pager {

/// The `number` of a job::Kind::preload. The last answer is `refused`, with a clause about the
/// file, or `accepted`.
enum class PreloadStep : uint8_t {
  /// It has the descriptor of the seal of the file that follows, and no answer.
  show_seal,
  /// It has the file's. Each `done` has the bytes so far, and `accepted` says whom they serve,
  /// unless that is everybody.
  load,
  load_and_pin,
  /// The text is a path. `accepted` has the number of pins.
  unpin,
};

}  // namespace pagelend::pager
