#pragma once

#include "core/memory/memory.h"

namespace pagelend {

/// Calls `done(Frame)` as soon as memory has room for one more page, perhaps before returning.
/// The room is for `beside` pages more, which `done` may charge by force.
template <class Done>
void await_frame(Memory& memory, Done done, size_t beside = 0) {
  memory.charge(1 + beside, [&memory, beside, done = std::move(done)]() mutable {
    memory.release(1 + beside);
    done(memory.take_frame());
  });
}

}  // namespace pagelend
