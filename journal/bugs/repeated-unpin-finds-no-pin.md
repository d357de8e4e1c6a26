# A repeated unpin finds no pin, though a restart would bring it back

**Fixed.** A tester's lead, which the fixer of the core followed.

**How it showed.** `preload --unpin` said that the node could not save its list. The same command then said that no node has a pin there, while the list on disk still had it.

**Cause.** A node looked only at the pins in its memory.

**Fix.** It also remembers those that it has removed, until a list without them is saved. A repeated command tries to save again, and reports how that went.

**Test.** `test_an_unpin_that_was_not_saved_can_be_repeated`.
