# A volume is refused as outdated at an address that its namesake had

Open. Found by a tester of the operator's tools. Two nodes that each had a volume `scratch` exchanged addresses. The volume that had been created first was `outdated`, and stayed so when the addresses were put back.
No byte is lost, and `accept-loss` opens it.

Witnesses know a volume by its node's address and its name. The other machine's volume has a higher generation, and so looks like this one after an `accept-loss`, or like a later one of its name. The node notes that evidence, so that it
outlives the witnesses.

| Idea | Why not |
|---|---|
| Ignore other generations if the notes were written at another address | A machine may be renumbered, accept a loss as the manual asks, and then be put back to a snapshot from before. Its notes and its witnesses then say the same as here, and it would be served. |
| Forget the evidence when the address changes again | The same snapshot would be served after that change. |
| Give each machine a random name for its witnesses | One that is installed anew gets another, so its old image would no longer be refused for the later volume. It is also a new message, which witnesses of 0.2.0 do not know. |
| Store in the root the address at which the volume was created, and at any other tell witnesses of it under an alias | Built, and undone. It let nodes exchange addresses. But a tester of volumes got a moved volume's snapshot served as `ok`, after a new disk, a deletion that no witness heard, or a write under 0.2.0. Noting the alias on the node closed those, unless the machine was installed anew or put back straight from 0.2.0. |

Each serves an old disk that is refused today, and a refusal is the lesser harm. So only the state's text and the manual changed: they name this cause.

`test_a_volume_is_not_taken_for_a_namesake_that_had_its_address` shows the bug, and is expected to fail. `test_a_refusal_says_that_a_namesake_may_be_its_cause` checks the text and the way out.
`test_a_snapshot_from_before_a_change_of_address_is_refused` guards what these ideas would lose.

**KE60, open.** A node at another's former address refuses its own volume of the same name. Witnesses go by address. An alias served old data, and was undone. Expected to fail: `test_a_volume_is_not_taken_for_a_namesake_that_had_its_address`.
