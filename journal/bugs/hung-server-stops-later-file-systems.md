# A hung server stopped later file systems

**Found** by the tester of indexes, as `hung-server-stops-later-file-systems`. It took 32 earlier ones.

**Cause.** A device kept its queue for ever.

**Fix.** A new device takes over the queue of one that has no open file.

**Cost.** None that was measured.

**Test.** `LaterDevicesGetQueuesOfTheirOwn`, which has not been run on 0.4.0.
