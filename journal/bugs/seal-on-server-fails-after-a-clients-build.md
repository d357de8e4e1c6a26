# `seal` failed on the server for what a client had built

**How it showed.** Found by the tester of NFS, as `nfs/seal-on-server-fails-after-a-clients-build`. The first `seal` gave EAGAIN for each such file.

**Cause.** The client still had a delegation, and an open with `O_NONBLOCK` only begins its recall.

**Fix.** `seal` and `preload` repeat the open until the recall is over.

**Test.** `test_the_server_seals_what_a_client_has_built`, in the guest.
