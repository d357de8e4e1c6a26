# A seal was open to a group that its file shuts out

**How it showed.** Found by the tester of NFS, as `nfs/seal-opens-to-a-shut-out-group`. A file of mode 600 with one more reader in its access list got a seal that its whole group could read. NFSv3 with `noacl` did the same. KS11 is alike: `status` named an index that only an NFSv4 list hides.

**Cause.** With a list, the group's bits of the mode are only a mask.

**Fix.** The group reads the seal only if GROUP@ or EVERYONE@ reads the file. With `noacl`, only a file that everybody may read by its mode gets a seal for others than its owner. `status` reads the same lists, along the whole path.

**Test.** `test_a_group_that_a_list_shuts_out_cannot_read_the_seal` and `test_status_hides_a_name_that_only_an_nfs4_list_protects`, in the guest.

**What is left.** A client with `noacl` cannot see a list that denies one user a file of mode 644. Making all its seals private would end their sharing.
