#pragma once

// The calls by which a process leaves the machine's files behind, or enters a user namespace.

namespace pagelend::agent {

/// `flags` are those of `clone` or `unshare`.
void before_new_namespaces(long flags);
void before_chroot();

/// These give what the kernel would, and say so if the agent's thread is why they fail.
long on_unshare(int flags);
long on_setns(int fd, int kinds);

}  // namespace pagelend::agent
