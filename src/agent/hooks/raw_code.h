#pragma once

// Some of the agent's shortcuts are safe only if the program makes no raw call of a certain kind.
// The node searches its code for those. Until that is done, and beside generated code, the agent
// assumes that it makes them.

#include "abi/control.h"

namespace pagelend::agent {

class Session;

/// Needs no session, and makes no system call.
bool lacks_raw(job::RawCall call);
/// For a program that has just been attached. It waits for the search.
void search_code(const Session& session);
/// Returns once nothing relies on the last search. Call it outside a session, before the code runs.
void forget_searched_code(bool is_from_file);
/// A forked child goes by what its parent has heard.
void bequeath_searched_code();

}  // namespace pagelend::agent
