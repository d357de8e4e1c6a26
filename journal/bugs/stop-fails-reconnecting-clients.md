# An orderly restart gives a reconnecting QEMU I/O errors

This was `stop-fails-reconnecting-clients`.

**How it showed.** The tester of the fixes to volumes restarted a node with SIGTERM under `qemu-img bench` with `reconnect-delay`. It failed with "Cannot send after transport endpoint shutdown" in 4 runs of 4, reading or writing. It went through all 12 restarts by SIGKILL, and all 12 by SIGTERM on 0.4.0.

**Cause.** A stopping node answers new requests with ESHUTDOWN (`Session::take_request`). QEMU sends a request again if its connection breaks, but passes on an error reply.

**Fix.** A stopping node leaves later requests unread, so the client sends them again.

**Test.** `test_a_client_that_reconnects_gets_no_error_from_a_restart` in `tests/system/volume/test_volume_upkeep.py`.
