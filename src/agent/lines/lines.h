#pragma once

// The agent's part in lines. The node patches a program's hot loads; the agent maps what the node
// asks for, and reads lines for the stubs.

#include "agent/attaching/link.h"
#include "agent/base/system.h"
#include "agent/lines/line_memory.h"
#include "agent/scouts/scouts.h"

namespace pagelend::agent {

/// Carries out a request about lines, on the agent's thread. False if it is about something else.
bool serve_lines(const Link& link, const Link::Received& request);

/// Call it before mremap returns, so that memory which has lost its access stays without lines.
void move_barred_lines(Range from, Range to);

/// Waits until the patches are gone for good, and the stubs are left. Call it with no lock held,
/// before the program does what a stub cannot bear, or what would change its memory unseen.
void end_lines();
/// The same for a while. The node searches the process's code before it patches again.
void pause_lines();
/// Call it before the program makes memory executable by itself. Nobody searches that for raw
/// calls, so lines and scouts end for good. A stack costs no scouts: the C library makes every one
/// executable in a program with nested functions, whose code there only jumps.
void before_executable_memory(bool is_stack);
/// The C library maps a thread's stack without access, and protects it next.
void note_new_stack(Range stack);
/// Call it before the program protects memory so. What may become unreadable gets no lines from
/// then on. It may call `end_lines`.
void prepare_lines_for(Range range, int protection, int key);

/// Call it before the program sets a signal's handler. There are no lines while it has any, unless
/// the node knows that it ends the process.
void prepare_lines_for_signal(int number, sighandler_t handler);
/// Call it after the program has set a limit. Lines take no part of limited addresses.
void fit_lines_to_limits();

/// A hook has one while it unmaps or changes a range. If a stub, a patch or the window lies there,
/// they all go first, and so do scouts if their spans may. Make it with no lock held.
class WithoutLines {
 public:
  explicit WithoutLines(Range range);

 private:
  KeptFree free_;
  WithoutScouts scouts_;
};

/// In a forked child, takes out the patches and the window that it has inherited.
void forget_inherited_lines();
/// For the agent's thread, when the daemon that served them has gone.
void give_up_lines();
/// The agent's thread calls it at each message.
void review_stubs();

}  // namespace pagelend::agent
