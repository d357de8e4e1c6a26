#pragma once

#include "core/memory/memory.h"

namespace pagelend {

/// Calls `done(Frame)` as soon as memory has room for one more page, perhaps before returning.
template <class Done>
void await_frame(Memory& memory, Done done) {
  memory.charge(1, [&memory, done = std::move(done)]() mutable {
    memory.release(1);
    done(memory.take_frame());
  });
}

}  // namespace pagelend
