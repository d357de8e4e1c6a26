#pragma once

namespace pagelend::agent {

/// The loader relocates the program's libraries before the agent, and an IFUNC resolver of theirs
/// may call a hook. This then fills in the agent's addresses, which the loader later writes again.
/// At any other time it does nothing.
void relocate_if_early();

}  // namespace pagelend::agent
