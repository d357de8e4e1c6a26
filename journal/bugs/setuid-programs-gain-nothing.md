# Setuid programs gain nothing

Found by reading the manual and journal of 0.4.0 against its promises.

**KE43, open.** `sudo` and other setuid programs fail under an ordinary user's paged program, or an evicted shell. The filters need `no_new_privs`. Expected to fail: `test_a_paged_program_starts_a_setuid_one`. See [raw-races](../decisions/raw-races.md).

**Ways that were weighed,** by reading. None was built. Only a process itself can add a filter, and without `no_new_privs` that takes `CAP_SYS_ADMIN`. Nothing clears the flag again.
So root would have to add the filters before the job starts, as the Slurm plugin could. Then every job's static programs would have [their raw calls refused](raw-calls-are-refused.md), even in a job that fits.
Going without the filters would bring back [wrong bytes](raw-advice-overtakes-fork.md).
