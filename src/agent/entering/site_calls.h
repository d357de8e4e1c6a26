#pragma once

// What happens when a site of a static program, or of musl, makes a call that has a hook.

#include <ucontext.h>

#include <array>
#include <cstddef>
#include <cstdint>

namespace pagelend::agent {

struct Sites;

bool is_hooked(uint32_t number);
/// What a stub needs: a byte for each number, which is 0 for a call that is to be made at its site
/// and 1 for `exit`; the code to call for any other; and the code to jump to for `exit`.
std::array<const void*, 3> site_targets();

/// Maps the stacks on which the hooks run. False if there is no room.
bool reserve_site_stacks();
/// Zero in any other program.
size_t site_stack_bytes();
/// From now on the sites lead to the hooks.
void open_sites(const Sites& sites);

/// For the registers of a thread that a signal has interrupted. If its hook was just letting
/// signals in again, they become those with which it would have got back to its site. False if it
/// is anywhere else in a stub or the agent.
bool bring_to_program(gregset_t& registers);

}  // namespace pagelend::agent
