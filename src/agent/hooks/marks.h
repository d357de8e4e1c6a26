#pragma once

#include "agent/base/system.h"

namespace pagelend::agent {

/// The program has given MADV_DONTDUMP or MADV_DONTFORK.
void note_mark();

/// The program has sealed the range by `mseal`. Call it in a session.
void note_seal(Range range);
/// The kernel checks a whole call for seals first, so such a range must not be changed in parts.
bool may_be_sealed(Range range);
bool is_any_locked(Range range);

/// The locks and the advice that the program has put on mappings which are about to be replaced.
/// It is for the agent's thread, and one exists at a time.
class Marks {
 public:
  explicit Marks(Range range);

  /// Puts them on what has taken those mappings' place.
  void restore() const;

 private:
  Range range_;
  bool is_locked_;
};

}  // namespace pagelend::agent
