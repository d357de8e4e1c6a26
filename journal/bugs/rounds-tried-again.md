# The check tried again until it got lines

Found by the review of 0.2.0.

## How it showed

The short play of `written-lines` now and then ended without a written line, and `run waits` had jobs that fetched none. The test then went on to
up to four seeds, `run waits` tried four starts, and one of its cases went from two threads to eight. Each hid a failure, and the test could still fail by chance.

## Cause

The clients' one load and one store were three bytes long. The jump that replaces so short an instruction borrows the bytes after it, so its stub
needs a free place at one of a few addresses. Address randomisation decided whether there was one. The earlier guesses, too few threads and too short a play, were wrong.

## Fix

The two instructions have a 32-bit displacement, and so seven bytes. The further seeds, starts and threads are gone. The round `short-lines` keeps
instructions of three bytes. It is in the long form only, where enough jobs run for some to be lucky.

Probing jobs ask for lines by `--lines`. They run in the client that makes no raw `clone`, and have a signal handler only in the round `handlers`,
since either now rules lines out.
