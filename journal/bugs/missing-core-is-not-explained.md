# `run` does not say why a crash left no core

**Open, and not traced.** It gives no wrong answer, and has no test.

A paged process of root's raises its core limit by a raw call, and crashes. It rightly [leaves no core](core-has-zeros.md), since it is undumpable. But `pagelend run` prints no note on that, as it does in the other cases.
The outside check of the promises found it.
