#pragma once

#include "config/config.h"

namespace pagelend {

bool is_loopback(uint32_t host);

/// Looks up the hosts' addresses for a second, or until `find_self` can succeed with this `name`.
/// Returns the names that have none by then.
std::vector<std::string> resolve_hosts(Config& config, const std::string& name);

/// The number of the host called `name`, or with no name, of the one host whose address this
/// machine has. Throws an error that says how to fix the list or the machine.
size_t find_self(const Config& config, const std::string& name);

/// "10.0.0.7".
std::string dotted(uint32_t host);
/// What a node is called where no list of hosts names it.
std::string name_by_address(Address address);

/// The speed of this node's link. It is 10 if the kernel does not know, as on many virtual
/// machines.
unsigned link_gbps(const Config& config);

}  // namespace pagelend
