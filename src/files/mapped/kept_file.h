#pragma once

#include "files/mapped/offered_file.h"
#include "restart/kept/record.h"

namespace pagelend::pager {

/// The file has been secured, or is a description.
kept::Record<kept::File> keep_file(kept::Id owner, const OfferedFile& file);

/// Makes `file` what an earlier daemon had, with the same leases and seal. The caller checks the
/// leases. It does not wait for the file's server. Throws std::runtime_error.
void inherit_file(const kept::Found<kept::File>& earlier, OfferedFile& file);

}  // namespace pagelend::pager
