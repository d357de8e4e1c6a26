# Sandbox reaches the node

Found by reading the manual and journal of 0.4.0 against its promises.

**KS7, open.** A sandbox inside a job can do on the node's socket all that its user can. Try a socket that serves only that job. Expected to fail: `test_a_sandbox_inside_a_job_starts_no_other_job`.

**Why this may be no bug.**
- K2 promises two descriptors and no other file, and that holds. The descriptor leads to the socket for jobs alone. Status, volumes and orders are on other sockets, which it does not reach.
- The node knows the caller by the kernel's word. A request about a job needs that job's random token, and one about a file needs an open descriptor of it. So the sandbox reads and changes nothing that it did not have.
- It can start a job of its own processes, and so leave the outer job's `--memory`. That option guards against mistakes. A cgroup's limit and a Slurm job's `--borrow` still bind it.

The tester of launching agrees for an ordinary user's job, after reading each request of that socket. But `unpin` is among them, and takes a path and no descriptor. So a sandbox in a job of root's or the sealer's could drop the site's pins. That part stays open. It was not tried.
