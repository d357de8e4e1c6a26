#pragma once

#include <optional>
#include <string_view>

#include "files/mount/ledger.h"

namespace pagelend::mount {

/// The inode of the thread's working folder, if that is in the mount which has this device, and its
/// path has a part with that name. It sends the mount no request.
std::optional<NodeId> working_folder_of(uint32_t thread, dev_t mount, std::string_view name);

}  // namespace pagelend::mount
