# Pages lack protection

Found by reading the manual and journal of 0.4.0 against its promises.

**KP52, open.** Pages lack protection from 80% load, after a rebuild, and after a large job's end. Stripes are dissolved and sent again. `test_stripes_hide_a_death_with_seven_eighths_in_use` shows the first, and is expected to fail. See [stripes](stripes.md).
