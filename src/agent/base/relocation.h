#pragma once

#include <link.h>

namespace pagelend::agent {

/// Gives a symbol that the agent lacks, or null.
using FindSymbol = void*(const char* name, const link_map* first);
/// Fills in the agent's addresses, as a loader would.
void relocate(const link_map& agent, FindSymbol* find, const link_map* first);

/// The loader relocates the program's libraries before the agent, and an IFUNC resolver of theirs
/// may call a hook. This then fills in the agent's addresses, which the loader later writes again.
/// At any other time it does nothing.
void relocate_if_early();

}  // namespace pagelend::agent
