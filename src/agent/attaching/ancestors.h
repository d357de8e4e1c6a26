#pragma once

#include <initializer_list>

namespace pagelend::agent {

/// For a process that is in no job. It says that on descriptor 2 unless a program has redirected
/// it, and otherwise at the controlling terminal, if there is one.
void say_to_user(std::initializer_list<const char*> parts);

}  // namespace pagelend::agent
