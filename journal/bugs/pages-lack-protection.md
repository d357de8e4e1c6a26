# Pages lack protection

Found by reading the manual and journal of 0.4.0 against its promises.

**KP52, open.** Pages lack protection from 80% load, after a rebuild, and after a large job's end. Stripes are dissolved and sent again. `test_stripes_hide_a_death_with_seven_eighths_in_use` shows the first, and is expected to fail. See [stripes](../decisions/stripes.md).

**Just after a job has filled its heap, open.** The checker of changed tests found this by taking the wait of 8 s out of `SecondCopiesOutliveARack`. It has been seen only in the simulator, and is untraced.
A job uses about 40% of eleven lenders in four racks. The manual says that a page is copied after about a second.

| A rack is lost, after the time allowed for the filling | 3 s | 4 s | 5 s | 6 to 11 s |
|---|---|---|---|---|
| Its pages that came from disk, in two seeds | 22%, 25% | 5%, 5% | Under 2%, 25% | Under 2% |

The rise at 5 s suggests the change from whole copies to stripes. Expected to fail: `test_second_copies_outlive_a_rack_soon_after_a_job_has_filled_its_heap`.
