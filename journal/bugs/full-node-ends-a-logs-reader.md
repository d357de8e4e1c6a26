# A full node ends the reader of a growing file

**Fixed.** Found by the tester of [the fix for indexes that the node has no descriptors for](reads-pass-the-seal.md), which has caused it.

**How it shows.** A job has more indexes open than its node can keep. It then reads a file in a named folder that another program is appending to, and is ended: the file "has changed while the job was reading it as an index".

**Cause.** The agent does not ask the node about a file that changes between its own two looks. `find_index` then took the stream's last refusal, which was of another file, for this one's: "an index, but no room".

**Fix.** That answer counts only if the file still has its version.

**Test.** `test_a_growing_file_is_no_index_on_a_full_node`. Without the fix it fails only if the writer wins one of 50 races.
