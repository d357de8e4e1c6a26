# A volume that could not save was listed as `ok`

**How it showed.** The tester of volumes found it, as `volume-that-cannot-save-is-listed-as-ok`. Its disk failed every write.

**Cause.** The state never asked the log.

**Fix.** It is `failing`, with the error.

**Test.** `test_changes_outlive_several_daemons_on_a_full_disk` fails without the fix.
