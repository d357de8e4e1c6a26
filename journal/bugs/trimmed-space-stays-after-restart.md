# Trimmed space stayed after a restart

**How it showed.** The tester of volumes found it, as `trimmed-space-stays-after-restart`. An empty volume kept 390 MiB.

**Cause.** Nothing was discarded before a client's first change, and a stop did not wait for discards.

**Fix.** A volume discards whenever it is loaded, and a stopping node finishes that first. After a crash the space comes back at the next opening.

**Test.** `test_trimmed_space_comes_back_though_the_daemon_ends` fails without the fix.
