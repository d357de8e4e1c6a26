# A seal was open to a group that its file shuts out

**Fixed:** on a mount with `noacl`, a seal is always its owner's alone. Other users need one that was made on the server. The test at the end is no longer expected to fail. The rest is of 0.5.0.

**How it showed.** Found by the tester of NFS, as `nfs/seal-opens-to-a-shut-out-group`. A file of mode 600 with one more reader in its access list got a seal that its whole group could read. NFSv3 with `noacl` did the same. KS11 is alike: `status` named an index that only an NFSv4 list hides.

**Cause.** With a list, the group's bits of the mode are only a mask.

**Fix.** The group reads the seal only if GROUP@ or EVERYONE@ reads the file. With `noacl`, only a file that everybody may read by its mode gets a seal for others than its owner. `status` reads the same lists, along the whole path.

**Test.** `test_a_group_that_a_list_shuts_out_cannot_read_the_seal` and `test_status_hides_a_name_that_only_an_nfs4_list_protects`, in the guest.

**What is left, and why no client can mend it.** A client with `noacl` cannot see a list that denies one user a file of mode 644. Such a file and one without a list give the same answer to every call that the sealing user can make,
so both get a seal of the same mode. Nor can that client give the seal a list. So either the denied user reads the seal, or no other user reads any seal made there, and their jobs' mappings are then neither checked nor paged.
Encrypting the digests does not help: the only secret that the file's readers share is its content, which is what is being guessed. Seal such a file on the server, or on a client with lists.

Expected to fail: `test_a_user_whom_a_list_shuts_out_cannot_read_the_seal[3,noacl]`, in the guest.
