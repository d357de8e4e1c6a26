# Runner splits address space

**Fixed.** Found by the tester of scouts and lines. Runs that showed it: 3 of 3, control 0 of 1.

**How it showed.** While a process has a runner, it cannot reserve 64 TiB of addresses, as it can in a plain run.

What happens: with default options, a program probes a table and then maps 64 TiB with PROT_NONE, as arenas and runtimes with a reserved heap do. The call fails with ENOMEM.

What should: it succeeds, since run-ahead changes only speed. The control has `--scouts off`.

**Cause,** from reading the code of 0.4.0: runners lie from 0x280000000000 on (Runner::kAddresses in src/agent/scouts/runner.h), in the middle of the 85 TiB that are free below a position-independent program. That leaves no gap of over 45 TiB. map_memory clears runners away only for a fixed address (src/agent/hooks/mappings.cc:98-99).

**Fix.** If `mmap` or a moving `mremap` gives ENOMEM while there are runners, the hook ends them and tries again.

**What is left.** The cache of a process with lines lies in the same gap, and stays.
`test_a_patched_program_reserves_half_of_all_addresses` is expected to fail for that.

**Test.** `test_the_program_acts_as_without_it[reserve]` failed before. The reproducer is `runner-splits-address-space`.
