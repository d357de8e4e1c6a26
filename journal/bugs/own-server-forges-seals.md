# Own server forges seals

Found by reading the manual and journal of 0.4.0 against its promises.

**KS4, fixed.** In 0.4.0 a user who may mount their own NFS, Lustre or Ceph server, as under `/net`, could forge root's seals. With the head of a private index's seal, they then got its pages.

**Fix.** On a `nosuid` mount, a server's word on a seal's owner counts only if `/etc/fstab` or `file_servers` names that server, or the daemon finds the seal in a folder of `indexes`. Otherwise the seal counts as each user's own.

Going by `nosuid` alone lost, since many sites mount their own servers so.

**Cost.** A site that mounts `nosuid` by autofs must set `file_servers`. Until then each user has a copy of their own.

**Test.** `test_all_users_share_a_seal_on_a_nosuid_server_that_is`, in the guest.
