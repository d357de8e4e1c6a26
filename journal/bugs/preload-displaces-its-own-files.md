# A preload's later files displaced its earlier ones

**How it showed.** Found by the tester of indexes, as `indexes/preload-displaces-its-own-files`. `preload` of a folder of 120 MiB exited with 0, with 74 in memory.

**Cause.** Each file was counted alone.

**Fix.** At the end the command has the earlier files counted again, and fails for those that are no longer whole.

**Test.** `test_a_preload_fails_if_its_files_displace_each_other`.
