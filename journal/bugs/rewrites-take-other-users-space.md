# One user's rewrites take the space that was left to others

**Closed in 0.6.0.** A user is charged for twice their live data, the most that rewrites can make of it, when they write new data. So rewrites need no limit. Beside others, a user can store 40% of the space in place of 80%. `test_one_users_rewrites_leave_room_for_anothers` passes. What follows is the state of 0.5.0.

This is `rewrites-take-other-users-space`.

**How it showed.** The tester of the fixes to volumes filled one user's volume until it was refused, and rewrote every third page. Another user's writes to holes then got ENOSPC. Before the rewrites they succeeded. It is what remains of KS12.

**Cause.** Only new data leaves the others' share free. A rewrite goes to a new place too, and the cleaner takes no segment that is over half alive.

**Why it is open.** Holding rewrites to the share would let anybody stop the rewrites of a large volume by creating an empty one. A fix has to give dead slots back earlier, as a full disk does.

**Test.** `test_one_users_rewrites_leave_room_for_anothers` in `tests/system/volume/test_volume_leases_and_shares.py`.
