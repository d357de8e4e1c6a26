# The journal

The manual says what pagelend does today. The journal says why, and keeps what was tried, what failed and what was guessed wrongly.
An entry tells of the code and the figures of its own time.

| Folder | What it has |
|---|---|
| [decisions](decisions) | One file for each choice of design, with every option's numbers. Each begins with its result, and says if it has been replaced. |
| [measurements](measurements) | Profiles, trials, reviews, and the figures of earlier releases |
| [bugs](bugs) | One file for each bug, with its cause and fix. [The known issues](../docs/known-issues.md) list those that are open. |

The testers, fixers and reviewers that it names are language models. Labels such as KE14 number the findings of one audit of 0.4.0.

## The key decisions

| Area | Read first |
|---|---|
| Entering a program | [Hooks in the C library](decisions/entering-a-job.md), [static programs](decisions/static-programs.md), [containers](decisions/containers.md), [leaving what fits with the kernel](decisions/grants.md) |
| Taking a page out | [The agent](decisions/evicting.md), [pages that the kernel is using](decisions/pins.md), [choosing victims](decisions/sweeps.md), [patches](decisions/patches.md) |
| Bringing a page back | [Shards](decisions/shards.md), [lanes](decisions/lanes.md), [the arena](decisions/arena.md), [stalls](decisions/stalls.md), [disk or lender](decisions/quick-disks.md) |
| Fetching ahead | [Scouts](decisions/run-ahead.md), [their verifier](decisions/verifier.md), [lines](decisions/lines.md), [who gets lines](decisions/listed-digests.md) |
| Indexes | [Seals](decisions/seals.md), [the directory](decisions/directory.md), [only indexes are paged](decisions/only-indexes-are-paged.md), [one version for each opening](decisions/openings-keep-their-version.md) |
| The cluster | [Gathering reports](decisions/gathering.md), [placement](decisions/placement.md), [turns in a shortage](decisions/shortage.md), [Slurm](decisions/scheduler.md), [what binds a job](decisions/what-binds-a-job.md) |
| Failures | [Second copies](decisions/second-copies.md), [stripes](decisions/stripes.md), [restarts](decisions/restarts.md), [ending a job](decisions/ending-a-job.md), [upgrades](decisions/upgrade-without-take-over.md) |
| Volumes | [Saving](decisions/volume-commit.md), [strict volumes](decisions/strict-volumes.md) |
| The code and its tests | [Layers](decisions/layers.md), [the check from outside](decisions/checking.md), [the pager in the simulator](decisions/paging-simulator.md), [open bugs' tests](decisions/open-bugs-tests.md) |

For speed, start with [where the time goes](measurements/where-the-time-goes.md) and [what binds the page path](measurements/page-path.md).
