# A volume was refused as outdated at an address that its namesake had

Found by a tester of the operator's tools. Two nodes that each had a volume `scratch` exchanged addresses. The volume that had been created first was `outdated`, and stayed so when the addresses were put back.
No byte was lost, and `accept-loss` opened it.

**Cause.** Witnesses knew a volume by its node's address and its name. The other machine's volume had a higher generation, and so looked like this one after an `accept-loss`, or like a later one of its name.

**Fix.** The root says at which address the volume was created. At any other, the node tells its witnesses of it under an alias made of the name and that address. So the two volumes have a record each, and
each is still witnessed. No message has changed, so nodes of 0.2.0 serve as witnesses. The field lies in bytes that were zeros.

| Earlier idea | Why not |
|---|---|
| Ignore other generations if the notes were written at another address | A machine may be renumbered, accept a loss, and then be put back to a snapshot from before. That would be served. |
| Forget the evidence when the address changes again | The same snapshot would be served after that change. |
| Give each machine a random name for its witnesses | One that is installed anew gets another, so its old image would no longer be refused for the later volume. |
| Give the volumes of 0.2.0 a birthplace at their next commit | After a change of address, their earlier snapshots would ask under another name, and be served. So they keep the refusal, whose text names this cause. |

**Tests.** `test_a_volume_is_not_taken_for_a_namesake_that_had_its_address` fails without the fix. `test_a_snapshot_from_before_a_change_of_address_is_refused` guards what the first two ideas lost.

**A side effect.** A tester of volumes got a moved volume's snapshot served as `ok`: its successor, or its commits under 0.2.0, were told under the plain name. The node now notes a moved volume's birthplace, and both take it from there.
The second test's case `new disk` fails without that.

**Cost.** Witnesses of a moved volume miss what 0.2.0 writes to it, until a later release has started on it. If a renumbered machine is installed anew, notes and all, and makes a volume of the same name, its old image is refused only if it lacks writes of its own. Nothing tells that from two machines that exchange addresses.
