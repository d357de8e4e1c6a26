# Why `src` did not get under 100,000 lines

**Result.** A search for dead code before 0.4.0 removed about 125 lines, of the 7,000 that were wanted. Only whole features would save more.

## Problem

Before 0.4.0, `src` had 106,902 lines, and was to end under 100,000 by deletion alone, with no change for users. We guessed that the
third design had left thousands of lines behind: holds of threads, late take-overs, images of forked heaps, and readers for older releases.

That guess was wrong. Each of those had gone with its replacement. **The search below removed about 125 lines, so the target is missed by some 7,000.**

## Where we looked

| Method | What it found |
|---|---|
| All programs and the agent, built at `-O0` with `-ffunction-sections` and linked with `--gc-sections` | Six functions of the product that nothing calls, and one that only a test does. The runners' runtime shows up falsely, since it is always inlined. |
| Names in headers that no includer uses; fields that are never read or never set; unused values of enums | A few accessors and fields, and the queue in `Job` below. A linker cannot see that one: its reader was called, but nothing filled it. |
| `duplicates --min-lines 5` | 938 pairs, 926 of them alike in shape alone. The first 70 are all of that kind, mostly lists of fields and constants. |
| Functions that share many runs of four tokens | Helpers of 3 to 11 lines. Sharing one saves little more than its new header costs. |
| Comments that name a release | Two branches |
| Switches that are off | Only options that users have |
| Reading `admin`, `cli`, most of `heap/jobs` and about a third of `agent` | No second path for one job |

## What was deleted

- **Unused:** `ResidentSet::add_headroom`, `FileAccess::look_for_change`, `OfferedFile::has_changed`, `limits_of`, `Pager::indexes`, `LateEvents::is_calm`,
  `Page::equals_slot`, `Lock::is_held`, `ProcessStat::running_time`, and the queue in which a job kept messages for its keeper during a take-over.
- **For older releases:** the mark that told 0.3.0's patches from today's, since the protocol's version ends such a job first, and a field for the swap service of 0.2.0.
  That field's test went too, and so did an expected failure about the cgroups of 0.2.0's jobs.
- **Repeats:** six ways to make a pair of sockets, one to read a clock, and two walks of `/proc`.

## What would close the gap

Only whole features, and even all of these would not be enough. They stayed.

| Part | Lines | Why it stays |
|---|---|---|
| The simulator's experiments | 2,000 | The figures at size come from them. Moving them to `bench` would change only the count. |
| Strict volumes | 600 in their own files | [Nothing else](strict-volumes.md) finds out a snapshot of a whole machine. |
| The compressed tier | 590 | [Three times the speed](compressed-tier.md) for Python and SQLite |
| Sitters | 310 | [A fifth off a fault](local-wake-ups.md) of eight threads |

## Dividing `Process`

It had the logic of forks, files and cores beside its own, in four files. `ProcessForks` now owns the latch, the advice, the flush and the room for a child.
`ProcessFiles` owns offers, notes of reads and the kernel's mappings, and cores are two functions. What is left is one file of logic, which follows the process's life and
passes events, faults and calls to its parts, and one of wiring. That cost about 200 lines, with `mapping_rules.h`. It still owns 17 parts.

We did not give each part its own listener. The order in which they see an event matters, and in `admit_event` and `admit_fault` it can be read in ten lines.

## Words

The word that users already knew kept its meaning.

| Was | Is |
|---|---|
| The gate of opens | The gate |
| The hooks' gate; the fork gate; the installer's gate | The barrier; the latch; the turnstile |
| A volume's witness | A witness |
| A process's witness; the relay's `Witness` | Its `agent_thread`; `SignalCopies` |
| The agent's `Staging`; the store's | `Staging`; `UnwrittenSlots` |

`bench/run gates` keeps its name, since the manual of 0.3.0 shows it. Older entries here use the old words.
