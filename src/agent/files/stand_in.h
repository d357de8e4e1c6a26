#pragma once

#include "agent/files/files.h"

namespace pagelend::agent {

/// Puts memory that the node pages in the place of the offered file's fresh mapping: its image, or
/// else anonymous memory. Gives 0 or a negative errno, and what has not been replaced then stays.
long place_stand_in(const Session& session, const FileMapping& file, bool has_image);

/// Call it when a limit on data has been set. Stand-ins of read-only mappings then stop counting.
void fit_stand_ins_to_limit();

}  // namespace pagelend::agent
