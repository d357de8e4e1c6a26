# A hung reader ignored SIGTERM

**Found** by the tester of NFS, as `hung-reader-ignores-sigterm`. Its server was silent.

**Cause.** It waited in `fstat` with all signals blocked.

**Fix.** That call comes first, and other calls to a server open the signals that have no handler.

**Cost.** None that was measured.

**Test.** `test_a_signal_ends_a_reader_whose_server_is_silent` in `test_index_versions.py` fails on 0.4.0.
