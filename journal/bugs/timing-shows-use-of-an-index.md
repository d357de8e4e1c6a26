# Timing shows use of an index

**This is a [stated limit](../../docs/limits.md), and no open bug.** [stated-limits](../decisions/stated-limits.md) has the verdict. See `test_a_user_can_tell_that_another_has_read_an_index`.

Found by reading the manual and journal of 0.4.0 against its promises.

**KS15.** Timing tells whether others have lately used a file that root sealed. It follows from a shared cache.
