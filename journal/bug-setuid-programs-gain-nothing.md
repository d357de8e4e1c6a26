# Setuid programs gain nothing

Found by reading the manual and journal of 0.4.0 against its promises.

**KE43, open.** `sudo` and other setuid programs fail under an ordinary user's paged program, or an evicted shell. The filters need `no_new_privs`. Expected to fail: `test_a_paged_program_starts_a_setuid_one`. See [raw-races](raw-races.md).
