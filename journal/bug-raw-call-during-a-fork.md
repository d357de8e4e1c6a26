# Raw call during a fork

Found by reading the manual and journal of 0.4.0 against its promises.

**KE35, open.** A child is ended if it touches what a raw call changed during the `fork`. The order of the two is unknown. Expected to fail: `test_a_program[library_unmaps_during_a_fork]`. See [raw-races](raw-races.md).
