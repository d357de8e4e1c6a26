#pragma once

// The runtime serves those exits of translated code that are too frequent to go to the scout for.
// It runs in the job's memory, and so never as it was compiled: runtime_writer.h turns it into code
// that the verifier accepts, in which each pointer is an offset in the span. It has no static data,
// calls no library and nothing through a pointer, and leaves the vector registers to the program.

namespace pagelend::ahead::runtime {

/// Serves the running strand's exit. False if the scout must.
bool serve();
/// Ends that strand's turn, and carries out the scout's orders. True if one has begun another turn.
bool obey();

}  // namespace pagelend::ahead::runtime
