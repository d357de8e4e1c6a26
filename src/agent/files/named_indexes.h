#pragma once

#include <string_view>
#include "abi/names.h"

namespace pagelend::agent {

/// Call it once, as the program starts.
void read_named_indexes(char** environment);
/// The variable's value as it was then, or empty.
const char* named_indexes();

/// Whether the file is one of those, or lies in one. It needs no Session, and makes no system call
/// in a job that has none.
bool is_named_index(int fd);

}  // namespace pagelend::agent
