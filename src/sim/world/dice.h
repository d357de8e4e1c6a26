#pragma once

// Draws that give the same results with every standard library.

#include "core/base/types.h"

namespace pagelend::sim {

/// In [0, 1).
inline double fraction(Random& random) { return static_cast<double>(random() >> 11U) * 0x1p-53; }

inline bool chance(Random& random, double probability) {
  return probability > 0 && fraction(random) < probability;
}

/// In [0, limit).
inline uint64_t below(Random& random, uint64_t limit) { return random() % limit; }

/// In [least, most].
inline uint64_t between(Random& random, uint64_t least, uint64_t most) {
  return least + below(random, most - least + 1);
}

inline Duration between(Random& random, Duration least, Duration most) {
  return least + Duration(below(random, static_cast<uint64_t>((most - least).count()) + 1));
}

template <class T>
T one_of(Random& random, std::initializer_list<T> choices) {
  return choices.begin()[below(random, choices.size())];
}

}  // namespace pagelend::sim
