# One user's refusal removed another's bind mount

**How it showed.** Found by the tester who checked what the code assumes of FUSE and NFS, as `review/refused-user-unmounts-anothers-file`. After a stranger's refused `ls`, a container read the file beneath its bind mount. Linux 6.12 shows it, and 7.3 does not.

**Cause.** The kernel takes an error in checking a cached name for that name's end, and detaches the mounts on and below it. Only ENOMEM and EINTR keep the name.

**Fix.** If a look-up fails with anything but ENOENT, and some process has a mount on or below that name, the answer is ENOMEM. Anybody can read such names in /proc anyhow.
Answering the look-up and refusing later would let the stranger into the mount on top, and give away cached attributes. Programs repeat after EINTR for ever. `default_permissions` refuses users whom an NFSv4 list admits.

**Test.** `test_a_refused_user_removes_nobodys_bind_mount`, in the guest.

**Cost.** That stranger gets a misleading message. Each refused look-up reads the mount table of each namespace.

**What is left.** On such kernels `getcwd` can fail below a name that a stranger was refused, until somebody looks it up again.
