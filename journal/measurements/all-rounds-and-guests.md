# A run of all rounds, and of the guests' tests

These ran before 0.5.0, on 32 cores with a load of 60 to 190. None ran on the release's own commit.

## The rounds

All 162 ran once, with seed 1: 61 on e7764627 and 101 on 72931044. The first eight had 200 faults. The rest had 50, since there was no time for more.
**No job or volume got a wrong byte, lost a saved write, hung or was wrongly ended.** 131 rounds passed.

| What failed | Rounds |
|---|---|
| [The checker](../bugs/check-refuses-a-second-unpin.md) | `readers`, `named`, and with the next, `changing-named` |
| [A file that the kernel had](../bugs/kernels-mappings-pass-the-limit.md) | 16 more |
| [Serving reads](../bugs/index-reads-pass-the-limit.md), by the daemon's size: 55 MB on 48 MiB | `server` |
| Probably [stacks' tops](../bugs/stack-tops-are-charged-late.md) | `imports`, `restarts-imports` |
| A job was 2 MB over while its node was paused | `unsealed` |
| [Untraced excesses](../bugs/untraced-excesses.md) | `full-disks`, `hdd`, `workers-mixed`, `listed`, `restarts-listed`, `item-lines`, `handlers`, `restarts-lines` |

On fdc94a34, 16 rounds of readers, volumes, cgroups and mirrors ran with seed 2. Three failed, by the second and third of those causes.

CI got six more rounds, each of which had passed 6 runs of 6: `readers`, `mounts`, `strict`, `racks`, `containers` and `workers-patches`. In one, `readers` had the excess that its mark expects.
`outages` and `changing-readers` were left out, since short plays missed their evidence. No round runs under the sanitizers.

## The guests

**`make test-kernel` did not run to its end.** It gave a guest 3,000 s, and was cut off after 26 of 263 tests. It now gives six hours. The rest ran in parts, on e7764627 and fee81219.

| Kernel | Tests | Result |
|---|---|---|
| 6.12 | Cgroups, the installed package | All passed. The two of a full lender's memory took about half an hour. |
| 6.12 | Mounts, the machine's gaps, tests/bugs | 80 passed, 8 showed their open bugs, and 1 was skipped. |
| 6.12 | NFS and paging | 76 passed, 3 showed their open bugs, and 1 was skipped. **7 [ran out of time](../bugs/direct-io-times-out-in-the-guest.md).** |
| 6.12 | Swap | 66 passed, and 2 showed their open bugs. **2 [ran out of time](../bugs/static-program-fails-under-swap.md), and 1 failed.** |
| 6.1 | About seven eighths | **3 failed.** The run was stopped before its summary. |

- The failure under swap is `test_a_program_that_sizes_itself_is_advised_without_the_agent`: no advice came. By reading, `Census` pauses for 200 times its own work, which under emulation can outlast the program's 5 s.
- Two failures on 6.1 are the same static programs. The third is `test_the_server_seals_what_a_client_has_built`. It passed alone, and on 6.12. Its message was lost, so its cause is not known. A guest now prints each failure at once.
- One guest's kernel killed pytest, which had 185 MB. `test_a_real_program` no longer keeps its input in memory.
