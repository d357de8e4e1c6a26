# Looking ahead had effects, and is gone

Found by the review of 0.2.0.

## How it showed

A thread that waited for a line [interpreted its own code](../decisions/look-ahead.md), also down branches that the program never took.

| It read | Effect |
|---|---|
| The agent's staging area or fork gate | Zeros in the heap with status 0, a crash, a hang, or a false end of the job |
| An untouched reserve | Real faults, until the job was ended for the size of its tables |
| Memory that the program serves by a userfaultfd | A deadlock with `munmap`, which waited for the thread |

`munmap` also starved, since it waited for an instant at which no thread was looking ahead.

## Cause and fix

A read is not free of effects where faults are served. Each guard would have covered one kind of memory, so the interpreter, its
translator and the list of readable memory were deleted. The report's `looked_ahead` stays, as 0.

That changed the layout of the window. So the layout now has a version, and an agent of another version gets no lines. A daemon that
takes over finds the last one's cache and edits at the ends of their files, where they lie in every version.

## Tests

`test_line_waits.py`. `checks_its_offsets` and `serves_its_own_faults` are the two that failed before.

## Cost

Not measured again. By [look-ahead.md](../decisions/look-ahead.md), minimap2 goes from 42 s to at most 70, and bwa from 25 s to 28. A job that was
started under 0.2.0 goes on with whole pages.
