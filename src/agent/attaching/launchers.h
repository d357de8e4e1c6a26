#pragma once

namespace pagelend::agent {

/// Whether this process runs one of the system's programs that only start others: a shell of
/// /etc/shells, or the likes of env and timeout. They make no io_uring ring and install no guard.
bool is_launcher();

/// Whether it runs the interpreter of a language in which scripts start other programs.
bool is_interpreter();

}  // namespace pagelend::agent
