# Four faults in the opening of volumes

A tester of the fixes of volumes found them. None lost a write.

| How it showed | Cause | Fix | Test, which fails without it |
|---|---|---|---|
| 32 volumes that were opened at once took a node of 64 MiB to 200. | Each map was read before it was known to fit, and was not charged. | One is read at a time. | `test_clients_that_come_at_once_have_one_map_read_at_a_time` |
| A sync that failed at an opening was forgotten if the client was refused for room. | Only the dropped map knew of it. | The catalogue keeps it. | `test_a_refusal_for_room_does_not_forget_a_failed_sync` |
| A snapshot that had only been read got the newest disk refused. | The cleaner made commits, which counted as writes that the newest disk lacks. | Nothing is cleaned until a client asks for a change. | `test_a_volume_that_is_only_read_makes_no_commit` |
| On a full disk, a volume with no clients kept another shut, and the message said to disconnect them. | It had unsaved writes, and closing it would lose them. | The refusal is right. The message and the manual now say so. | None |

**Cost.** The opening of a large volume waits for those before it. After a restart, a volume gives space back only once it is written or trimmed.

**A small volume then waited for a large one.** A tester of the operator's tools saw an empty volume wait 16 s behind another's map. A volume's size, and the space that its file takes, bound its map before that is read.
Beside one map of any size, the node now reads those that cannot take more than a sixteenth of its memory together. That memory is not counted meanwhile.
`test_a_small_volume_does_not_wait_for_the_map_of_a_large_one` fails without that.
