# Sandbox reaches the node

**Fixed in 0.6.0.** A container's passage names a second socket, `agents.sock`. It refuses `start` and `preload`, of which `unpin` is a step, and any request without a running job's token.
The holder keeps both sockets, so a passage stays good from one daemon to the next. The first three tests of `test_isolation.py` show it. On 0.5.0 the sandbox started a job, and removed a pin.

| Way | Verdict |
|---|---|
| One more socket for the node | Chosen. It costs one descriptor, and the token already says whose request it is. |
| A socket for each job | Not built. It would also shut out a sandbox that has learned another job's token, but needs a file, a descriptor and a kept record for each job. |
| One socket, which looks at the caller's mount namespace | Not built. A container into which `run_dir` is bound may start jobs, and looks the same. |

A sandbox can still end its own job, put notes in its report, and get [a userfaultfd](jobs-get-a-full-userfaultfd.md), since its agent needs all three.

## As it was found

Found by reading the manual and journal of 0.4.0 against its promises.

**KS7.** A sandbox inside a job could do on the node's socket all that its user can.

**Why this may be no bug.**
- K2 promises two descriptors and no other file, and that holds. The descriptor leads to the socket for jobs alone. Status, volumes and orders are on other sockets, which it does not reach.
- The node knows the caller by the kernel's word. A request about a job needs that job's random token, and one about a file needs an open descriptor of it. So the sandbox reads and changes nothing that it did not have.
- It can start a job of its own processes, and so leave the outer job's `--memory`. That option guards against mistakes. A cgroup's limit and a Slurm job's `--borrow` still bind it.

The tester of launching agrees for an ordinary user's job, after reading each request of that socket. But `unpin` is among them, and takes a path and no descriptor. So a sandbox in a job of root's or the sealer's could drop the site's pins.
