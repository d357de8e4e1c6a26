#pragma once

#include "admin/protocol.h"
#include "core/directory/directory.h"
#include "core/epochs/epochs.h"

namespace pagelend {

/// The directory's counters, and how many of the providers that it names are not live members.
Json directory_status(const Directory& directory, const Epochs& epochs);

/// This node's part in each of the largest shared sets, and totals of the rest. The parts of all
/// nodes add up.
Json shared_status(const Directory& directory);

/// Takes what this user may not see out of a status's text: names of sets, and others' commands.
std::string status_for_user(std::string status, uid_t user);

}  // namespace pagelend
