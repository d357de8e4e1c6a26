# After two deaths of the daemon, a stretch could turn into zeros

**Fixed** before any release had [stretches](../decisions/stretches.md). Found by reading, and then reproduced.

A daemon may die after it has read the event of the agent's discard, and before it has compared that with the announcement. The next one compares it, and lets the agent go on. But it did so on a copy of the message.
If it died too before its holder had taken office, a third daemon started from the first one's records. It found the event and no announcement, took the discard for the program's, and forgot the pages' content. The job read **zeros, in silence**.

| Option | Verdict |
|---|---|
| Hold the agent until the take-over is complete | The announcement's state would have to wait as well, or the third daemon finds the event ambiguous and ends the job. |
| Note the inherited range in the agent's memory | It needs a field, and a rule for when that note is out of date. |
| **Wipe the message in the first daemon's record** | Chosen. That daemon was about to do just this, and any later one may start from the result. It is the only write to inherited records. |

`test_a_daemon_dies_as_it_reads_the_event` kills the first daemon as its read returns, and the second as it takes office. Before, its job read zeros.
