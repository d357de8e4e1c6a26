# Accepting a backup on another node cuts off the live volume that was restored from it

This was `accepted-clone-stops-the-live-volume`.

**How it showed.** The tester of the fixes to volumes restored a volume from a backup, wrote to it, and then ran `accept-loss` on the same backup on another node. The live volume became `unconfirmed`, and its client was disconnected, although the manual calls them two volumes. It goes on if its file was never copied, and on 0.4.0.

**Cause.** `WitnessClient::judge` refuses a run whose file was a copy at its start as soon as a witness tells of a move, even if the run has long been confirmed and has made commits.

**Fix.** Word of a move counts only before the copy has been served.

**Test.** `test_a_restored_volume_goes_on_though_its_backup_was_accepted_elsewhere` in `tests/system/volume/test_volume_upkeep.py`.
