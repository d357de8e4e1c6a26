# Tests keep each other's file systems alive

A run of the whole suite on a busy machine found it. `test_a_damaged_page_of_a_sealed_file_gives_eio` failed in three of its six cases, and passed alone.

**Cause.** It unmounts a disk image and then damages it. A mount namespace that another test makes meanwhile has a copy of that mount, so nothing is written back.
Beside a loop of `unshare --mount sleep 3`, five cases of six failed. Every test that unmounts and mounts again has that weakness.

**Fix.** Each of pytest's workers has a mount namespace of its own. Beside the same loop, all six pass.

**What failed.** Running `tests/bugs` in a step of its own hid most of it, but the tests of containers make namespaces too.
