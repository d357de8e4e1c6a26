# Pages lack protection

Found by reading the manual and journal of 0.4.0 against its promises.

**KP52, open.** Pages lack protection from 80% load, after a rebuild, and after a large job's end. Stripes are dissolved and sent again. It has no test yet. See [stripes](stripes.md).
