# A first install, from the manual alone

The tests were written by people who know the code. This trial used only README.md and docs/: a fresh
clone, the first screen, ordinary mistakes, then the package on eight VMs with a rolling restart and a
change of key under load. Its numbers are in [the figures](earlier-figures/operations.md). The site's
steps worked at the first try, and no job gave a wrong answer. The stumbles were all at the edges.

| Stumble | Cause | Change |
|---|---|---|
| `cluster kill` without `sudo` exited with 0 and killed nothing. `down` gave a raw file system error. | Another user cannot open a node's lock, and that read as "not running". | Every verb refuses such a user. |
| `cluster up` without `sudo` succeeded, and then every job failed. | Only jobs need `/dev/userfaultfd`. | It says so. It does not refuse, since volumes work. |
| `pagelend stauts` said "A subcommand is required". `--node -1` named node 18446744073709551615. | The parser's defaults | Clear messages. |
| Every link of the installed README was dead. | The pages were installed beside it, not in `docs/`. | The package keeps the layout. |
| `make test-kernel` panicked its guest if the clone was under `/tmp`. | The guest made `/tmp` after mounting the clone there. | Fixed. |
| The manual had no way to start a node without systemd, or to install without a mirror. | | Added. |
| One job read 7,853 pages from disk where its neighbours read under 900. | It was the first after the change of key. An index's id derives from the key, so it started cold. | Documented. |
| `status` listed the index under a number that was not the one that `seal` had printed. | Only readers know the name. | Documented. |
| Nothing said beforehand whether run-ahead would work. | | `doctor` opens the scout's own sampler on itself. |
| The demo, said to take a minute on 2 cores, took 4 min 42 s on a busy machine. | 4 min 15 s of that is compiling. | The README should count the build. |

## Run-ahead under the unit

The VMs had no systemd. With the unit's restrictions imitated, scouts fetched over 94% of kraken2's
pages. The real unit was tried in the emulated guest of `make test-kernel`, on Debian's 6.1 with
`perf_event_paranoid` at 3. An ordinary user's job got scouts, which made 9 runs and logged no error,
so the unit allows them. They guessed no page there, probably because an emulated run finds nothing
in its 0.6 ms. So a gain under systemd on 6.1 has not been seen.
