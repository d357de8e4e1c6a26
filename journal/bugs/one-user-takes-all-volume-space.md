# One user takes all volume space

**What remains is a [stated limit](../../docs/limits.md), and no open bug.** [stated-limits](../decisions/stated-limits.md) has the verdict. See `test_the_first_user_keeps_the_space_of_volumes_until_root_deletes_one`.

Found by reading the manual and journal of 0.4.0 against its promises.

**KS12, partly fixed.** One user's volumes could take all the space for volumes, so that others' writes failed.

**Fix.** While several users have volumes on a node, a user's new data leaves free a quarter of what that user's volumes take. So whoever holds less can still write when the largest is refused.
Equal quotas were rejected: one empty volume would halve everybody else's space.

**Cost.** Beside another user's volume, a user gets four fifths of the space. One who is alone may fill it, and nothing is taken back for a user who comes later.

**What remains.** [Rewrites](rewrites-take-other-users-space.md) can still take the rest.

**Test.** `test_one_users_volume_leaves_room_for_anothers`.
