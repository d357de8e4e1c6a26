# A pin waits out the pause after earlier failures, although their cause has gone

**Fixed.**

**How it showed.** The tester of the operator's tools left a file that was too big at a pinned path for 95 s, and then put a small one there. It was loaded 50 s later, where the manual says within seconds. After all lenders had been down for 90 s, a pin was loaded 62 s after their return. Without earlier failures, a replacement is loaded in time.

**Cause.** `PinnedIndexes::keep_whole` doubles its pause after each failed load, up to 30 minutes. Neither a new file nor new members reset `next_try`.

**Fix.** A new file ends the pause. So does free memory, if the last load lacked room and the file is pinned. One that has never fitted keeps its pause: its pages give way, so it would be read again and again.

**Test.** `test_a_replacement_is_loaded_soon_though_earlier_loads_failed` in `tests/system/files/test_pins_and_their_status.py`.
