#pragma once

#include <initializer_list>

namespace pagelend::ahead {

/// Gives up root for good, and every system call but those that read `files`, use `socket`, answer
/// `listener`, free pages of `span` or manage a bounded heap. Any other ends the process, with no
/// core dump. Throws on failure.
void enter_sandbox(int socket, int listener, int span, std::initializer_list<int> files);

}  // namespace pagelend::ahead
