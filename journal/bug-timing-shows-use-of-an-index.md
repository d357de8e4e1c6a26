# Timing shows use of an index

Found by reading the manual and journal of 0.4.0 against its promises.

**KS15, open.** Timing tells whether others have lately used a file that root sealed. It follows from a shared cache. Expected to fail: `test_a_user_cannot_tell_that_another_has_read_an_index`.
