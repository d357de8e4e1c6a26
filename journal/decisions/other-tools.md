# Sharing a process with other tools

**Result.** The agent passes calls on to other preloaded libraries, and uses none of theirs itself. Programs with a sanitizer, or under Valgrind, run unpaged with a warning.

## Preloaded libraries

The agent's `read` called libc's directly, so a user-space file system or a profiler behind it saw
nothing. It now calls the next definition, and shares a sealed file's pages only if that is libc's: another
library may give other bytes than the file has. The agent finds that definition by itself, because `dlsym`
takes the loader's lock and clears `dlerror`, and `read` must do neither.

The fault went the other way too. The agent's calls of `strlen` and `memcpy` reached whoever had replaced
them, before that library's set-up or on a thread that must never fault. The agent now has its own.

## Sanitizers

A sanitizer maps its heap and shadow with its own system calls, and the agent's thread is unknown to it.
Such a program runs unpaged with a warning, and keeps only the hooks that hold its children in the job.
We did not try to page it.

AddressSanitizer's shared library also refuses to start behind any preload. The agent turns that check
off through `__asan_default_options`. Setting `ASAN_OPTIONS` would also cover a program that defines that
function itself, but would change every job's environment.

## Emulators

Valgrind and QEMU hand `LD_PRELOAD` to the program that they emulate, and support neither the agent's `clone` nor
userfaultfd. The agent could have looked for each by name. It instead reads `/proc/thread-self/syscall`, which
shows from where the kernel saw that very read come. If that is not the agent's code, it does nothing.

## The last thread

A process lives while any thread does, so the agent's kept a `clone` child alive after its function had returned.
The hooks now end the process with its last thread. For threads that pass no hook, the agent looks at
`/proc/self/stat` after each idle second.
