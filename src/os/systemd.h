#pragma once

#include <string_view>

namespace pagelend {

/// Whether systemd has started this process, and listens.
bool is_under_systemd();

/// As sd_notify(3), since libsystemd would load five more libraries into every `pagelend run`. It
/// never waits. `socket` is an unbound one for datagrams. systemd closes its copy of `fd`, if there
/// is one, when it has dealt with the message.
void notify_systemd(int socket, std::string_view state, int fd = -1);

}  // namespace pagelend
