# Crash goes unreported

Found by reading the manual and journal of 0.4.0 against its promises.

**KP86, open.** Before Linux 6.15, or in a raw `fork`'s child, a crash that left no core may go unreported. Only the parent hears of it. Expected to fail: `test_a_raw_childs_missing_core_is_reported`.
