# A dead client's write landed on a later one

**How it showed.** The tester of volumes found it, as `dead-clients-write-lands-on-a-later-one`. The later client had connected first, and closed its socket without waiting.

**Cause.** Deaths were noticed only at a request, and those of one look were ordered by the age of the connection.

**Fix.** A connection takes its place among the departed when the loop sees its hang-up.

**Test.** `test_a_dead_clients_write_does_not_land_on_that_of_one_that_dies_later` fails without the fix.
