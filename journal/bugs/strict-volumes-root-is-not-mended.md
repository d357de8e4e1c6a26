# A strict volume's damaged root was not mended

**How it showed.** The tester of volumes found it, as `strict-volumes-root-is-not-mended`. The node started over 10 s before its witnesses. Later damage to the other root lost everything.

**Cause.** The one opening that mends a root gave up like a client.

**Fix.** The node remembers that the volume needs an opening, and makes it once witnesses and the disk allow.

**Test.** `test_a_damaged_root_is_mended_however_late_the_witnesses_come` fails without the fix.
