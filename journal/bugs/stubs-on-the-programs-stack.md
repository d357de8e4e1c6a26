# Stubs overran small stacks, and could not be unwound

**No handler runs in a stub any more:** a wait that runs out ends the job, and the guess of 200 ms without `/proc` has gone. There are two waits of 10 s, with a call to the node between them, so that a stopped job or an absent daemon ends nothing.
**Open, with no wrong answer:** a correct program is ended if a thread sleeps in a stub for that long, as in `test_a_patched_program_throws_out_of_an_endless_fault`. The rest is of 0.5.0.

Found by the review of 0.2.0.

## How it showed

- A stub wrote up to 1,104 bytes below the stack pointer. A coroutine with a stack of 512 bytes printed a wrong sum, and OCaml 5 programs crashed.
- A stub had no unwind information. A thread that was cancelled in one skipped its destructors, and a handler that threw ended the program.

## Fix

A stub keeps four registers in the thread's own storage, and takes one of 256 stacks of the agent's to call it. It writes nothing on the
program's stack. A handler would then run on that stack, or enter a stub a second time, so **a process has no lines while it handles any
signal.** That also leaves only asynchronous cancellation to unwind a stub, and asking for it ends lines. So does whatever could give two
threads the same storage: `clone` with `CLONE_VM`, `arch_prctl` and `wrfsbase`. The C library's own code is no longer redirected, since it
has two handlers of its own.

Taking the patches out is not enough, since threads wait inside stubs. The hook then reads each thread's `syscall` and `schedstat` in `/proc`,
until it sleeps elsewhere or has run for a millisecond.

| Option that lost | Why |
|---|---|
| Compare the stack pointer with the thread's bounds | A small stack may be an array on the thread's own. |
| Switch stacks, and allow handlers | A collector that stops threads by signals scans from the stack pointer that it finds. |
| Register unwind information | The unwinder may be loaded later, or be linked into the program. |

## Tests

In `test_lines.py`: `has_no_room_on_its_stack`, `probes_on_a_signal_stack`, `throws_from_a_handler`, `is_cancelled_at_any_instruction`,
`handles_a_signal_only_at_first` and `shares_its_thread_storage`. All failed before. `buffers_no_store` in `test_line_writes.py` is a
store-buffering test, which found nothing.

## Cost, and what is left

Python gets no lines until it resets `SIGINT`. A stub's speed was not measured again. The hook waits for 10 s at most, and for a fixed 200 ms
where `/proc` does not show the threads. Before glibc has `__libc_sigaction`, a handler that is set past the agent's symbols, as under
`RTLD_DEEPBIND`, is noticed only within 50 ms.

A first version left no room for stubs between the libraries and the stack. Half of all short loads in libraries need it.

**KW23, partly fixed.** A new handler can run inside a stub: the hook waits 10 s at most, or 200 ms without `/proc`.

A wait without a bound cannot work. A thread can sleep in a stub's ordinary load, on a page that the program's own userfaultfd or FUSE server will supply once its `sigaction` has returned.
So after a wait that has run out, the new handler gets [the agent's](ending-handler-goes-on.md) in front of it. That moves such a thread back to the program's own instruction, since all its registers are the program's there.
`test_a_patched_program_that[throws_out_of_an_endless_fault]` aborted before. `sigaction` also waited twice, and now does so once.

What remains is a thread that gets no processor for the whole wait while it is elsewhere in a stub. A handler cannot unwind that one, and without `/proc` it may run on the stub's stack. `test_a_new_handler_runs_in_no_stub_of_a_starved_thread` holds one there with a tracer, and is expected to fail. It finds the handler off the thread's own stack with `/proc` too.
