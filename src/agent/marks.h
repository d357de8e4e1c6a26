#pragma once

#include "agent/system.h"

namespace pagelend::agent {

/// The program has given MADV_DONTDUMP or MADV_DONTFORK.
void note_mark();

/// The program has sealed the range by `mseal`. Call it in a session.
void note_seal(Range range);
/// The kernel checks a whole call for seals first, so such a range must not be changed in parts.
bool may_be_sealed(Range range);
bool is_any_locked(Range range);

/// The locks and the advice that the program has put on mappings which are about to be replaced.
class Marks {
 public:
  explicit Marks(Range range);

  /// Puts them on what has taken those mappings' place.
  void restore() const;

 private:
  struct Marked {
    Range range;
    bool is_locked = false;
    bool is_not_dumped = false;
    bool is_not_forked = false;
  };

  void add(const Marked& marked);

  /// The last grows to cover all that find no place.
  Marked marked_[64];
  size_t count_ = 0;
};

}  // namespace pagelend::agent
