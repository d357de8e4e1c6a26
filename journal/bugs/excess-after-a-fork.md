# Excess after a fork

Found by reading the manual and journal of 0.4.0 against its promises.

**KP29, open.** A job passes its limit just after `fork`: in 0.4.0 by 3 MB in a Python pool, and now by up to 0.5 MB. See [checking-the-release](../measurements/checking-the-release.md), [bug-takeover-outruns-its-reservation](takeover-outruns-its-reservation.md).

**How it shows.** `test_a_pool_shares_a_heap_that_overflows[read]` failed once on a busy machine. With 12 of them on four cores it fails in 5 to 8 runs of 24, and with nine on 32 cores in none of 36.

**Cause.** A trap in `Quota::count` showed all nine excesses in `UnpagedWatch::check`. It finds about 100 to 170 pages outside the pager, and charges them when they are already there, to a job that is at its limit.
Whether those are the kernel's pages or [a misjudgement](unpaged-memory-misjudged.md) of a forked heap's is not known. No fix was built.

**Test.** Each of that test's eight cases accepts an excess of under 1 MiB as this bug. A larger one, or a wrong byte, fails it. A tester of the last repairs checked that.
