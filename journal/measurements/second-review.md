# A second sceptical reading

The [first](design-review.md) had not read the NBD server, seals, imports, the directory or the command
line. They were read with the same questions and one more: does it hold at full size? The server was
compared with the rules for servers in the NBD project's `doc/proto.md`. Then the product was used from
the README alone, with wrong arguments and odd names. Each suspicion was tried on running nodes first.

## What was found

| What the user does | What happened | Now |
|---|---|---|
| `pagelend run -- tr '[a-z]' '[A-Z]'`, or any argument in square brackets | CLI11 takes it for a list. The job silently ran with `a-z`, and `[a,b]` became two arguments: a **wrong answer**. `seal` did the same to file names. | The words are taken before CLI11 splits them. |
| Writes a byte and trims it, in one 8 MiB region after another | The map's leaf went, but 24 KiB of other tables stayed. After 20,000 regions a 16 MB node's daemon had **479 MB**, with no bound. | They go with the leaf. |
| Writes a little in many regions | Tables could reach half the node's memory, on top of its limit. | They are charged to the ledger. |
| Fills the disk with a volume | FLUSH and TRIM failed too, since both write before they free. Answered writes could **never be saved**, and only deleting the volume made room. | New data leaves 64 MiB free and rewrites 32 MiB. Below the first, the volume cleans and discards all it can. |
| Starts a job on a node that hosts 3 GB of the job's sealed index | The node decrypted an eighth of its memory in one turn: a **stall of 2.5 s** at 12 GB, so about 13 s at 64 GB. Closing did the reverse. | A few runs a turn. The longest wait was 16 ms, on a loaded machine. |
| Reads an index of which a lender holds 3 GB | The lender touched every page once an epoch, and stalled for 25 ms. | A shard at a time: 10 ms, as much as the machine's noise. |
| Deletes a volume with 3 GB resident | A stall of 514 ms | 4 ms |
| Opens a volume with 256 GiB of data | A stall of 169 ms | 2 ms |
| Trims 1 GiB, or queues many `BLOCK_STATUS` | Stalls of 43 and 25 ms | 2 and 1 ms |
| Maps 80 sealed files of 64 GiB | The daemon grew by 170 MB, with no bound. | They count against the user's tables. |
| Seals a folder that has a `lost+found`; interrupts `seal` | Nothing was sealed; a hidden draft stayed, of up to 0.4% of the file. | The rest is sealed; the draft is removed. |

A stall is the longest wait of a client that reads one byte of another volume each millisecond, in one run.
The commits are 6605e7f, cacba7e, ff8d791 and 20bf085. The tests are `test_command_line.py`,
`test_volume_limits.py`, `test_sealed_tables.py` and `AShareChangesHandsAFewRunsAtATime`.

## Wrong guesses

- I looked for wrong bytes in the log's reuse of slots, in the cleaner racing with loads, in a writer
  meeting an import, and in forged seals, and found none. The one wrong answer was in argument parsing,
  which I had read and passed. Typing an odd argument found it.
- The first reserve was one threshold, and let a volume go on while its open segment had room. On paper
  that creeps through the reserve: each commit opens another segment.
- The free space was cached for a millisecond, so a write right after a TRIM was refused. It is now asked
  afresh whenever it is short.
- I expected a thousand mappings of one sealed file to cost a thousand sets of hints. A job has one.

## What was left

- **Opening a volume reads its whole map.** By the 1.4 s measured for 4 GiB, 500 GB take three minutes on a
  hard disk. Reading leaves on demand would need the segments' live counts on disk, so a new format.
- **Deleting a volume of 256 GiB frees its map at once,** in 69 ms.
- **If something else fills the disk,** TRIM fails like any write until there is room. And a volume can
  still leave jobs only 32 MiB for their scratch: there are no quotas.
- **The specification forbids ENOSPC for a write to allocated data.** A log can only make it rare.
- **A writer ends every job that has imported a large index,** since 40 s on a hard disk copy only 8 GB.
- **`run` waits for ever on a paused node,** and `volume` for 30 s.
- A volume whose roots are both damaged has no known owner, so only root sees it.
- The directory at 400 readers of 90 GB was worked out, not run: 12 MB of hints a reader, and 140 lookups a
  second at each of 800 homes.
