# One user takes all volume space

Found by reading the manual and journal of 0.4.0 against its promises.

**KS12, open.** One user's volumes can take all the space for volumes, so that others' writes fail. There is no quota. Expected to fail: `test_one_users_volume_leaves_room_for_anothers`.
