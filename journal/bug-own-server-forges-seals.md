# Own server forges seals

Found by reading the manual and journal of 0.4.0 against its promises.

**KS4, open.** In 0.4.0: A user who may mount their own NFS, Lustre or Ceph server can forge root's seals. Believed however mounted. Try a list of trusted servers. It has no test yet. See [one-version-for-each-opening](one-version-for-each-opening.md).
