#pragma once

#include "agent/evicting/staging.h"

namespace pagelend::agent {

/// Sets the `protection` of each `unmatched` victim, as /proc shows it, and clears that of the
/// others. They are sorted by address.
void look_up_protections(std::span<Victim> victims);

}  // namespace pagelend::agent
