# Layers

**Result.** The folders of `src` form one order, from `abi` to the commands, and each is one library. `tests/test_layers.py` fails on an include or a link against it. No behaviour changed.

## Problem

In 0.5.0, 20 of 22 folders lay in one cycle of includes. One library compiled the sources of four folders, and the agent included headers of seven. Nobody could tell what a change might reach,
and work on the page path would have met every other kind in the same files.

## What caused the cycles

Most were files in the wrong folder, and not logic that was mixed.

| Cycle | Cause | Cure |
|---|---|---|
| The agent and the daemon | Shared layouts lay with whichever side had needed them first. | `abi`. A few constants and the raw system call were cut out of larger headers. |
| `core` and `restart` | The core's tables lie in kept memory. | `core/kept` |
| `heap`, `files` and `ahead` | `heap/jobs` put all three together, from inside one of them. | `jobs` is a layer above them. The link to the agent stayed, as `heap/link`. |
| `heap` and `files` | A chunk named its `MappedFile`, and its `Image`. | The interface `ChunkContent`. `Image` knows nothing of files, and moved to `heap/images`. |
| `heap` and `ahead` | The predictor that runs scouts lay with the other predictors. | `ahead/prefetch`. Lines already came in through `PageObserver`. |
| `config` and `admin` with all below | They held plain helpers: units, text files, cgroups and unix sockets. | Those went to `os`. `SealedFiles` takes its five settings, and not the whole `Config`. |

## Options that lost

| Option | Why not |
|---|---|
| `config` and `admin` as low layers | It moves fewer files. But then every layer may read any setting, and a change to `Config` rebuilds nearly everything. |
| A virtual interface for `Image` too | Fifteen methods with one implementation, on the path of every fault of an index, and shards will need its states in place. |
| One `abi` library for both sides | The agent must be built without exceptions and sanitizers, so the daemon's copy would have lost its checks. The agent compiles those sources again. |
| Python packages for the folders of system tests | Their names, such as `config` and `status`, would shadow others. The folders are on the path instead, so a test's file name must be unique. |

The scout's program and Slurm's plugin still compile two files of `os` each. One must not load the shared formatting library, and the other is itself a shared object.

## One meaning for each word

| Word | It now means only | The others became |
|---|---|---|
| Holder | The process that keeps jobs between daemons | *Provider* of a shared run; *payer* for an image's page; *manager* of a grant; *setter* of a cgroup's value; *claimant* of a strict volume; a *row* of lent copies |
| Lease | A lender's promise to an owner | Leases on paged files and those of strict reads are gone. What remains of Linux's is a *file lease*. |
| Image | The resident copy that processes share | A volume's *contents*; a loaded *object*. Containers and disks keep the word that their users know. |
| Shard | A thread of the page path | A *section* of the directory |

Names that users' scripts read are unchanged, such as `dead_holders_named` and `pagelend_directory_dead_holders`.
