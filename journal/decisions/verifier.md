# A verifier for scouts that read in place

**Result.** A small verifier, written apart from the translator, confines a scout's stores by the gs prefix and its jumps by a table. Confined stores cost nothing that we could measure.

## The problem

Scouts used to read their job through `/proc`, and cost 6 to 22 times the program's CPU, over half of it in `pread`. A prototype that read the job's memory in place cost under three times.
But such a scout shares the job's memory, so one wrong translation could change an answer. The test machines have no protection keys, and a second address space cannot map a private heap.
So every instruction must be accepted by a small verifier before it runs. It was written first, and shares no code with any translator but the decoder, Zydis.

[Runners](scouts-in-place.md) use it.

## How a store is confined

Nanoseconds for a pass of a small loop, in three runs on an AMD EPYC under other load.

| Way | Four stores | A store and its reload | What the verifier must know |
|---|---|---|---|
| Not confined | 0.66 to 0.72 | 0.28 to 0.36 | |
| Cut the address in a register, and add a reserved base | 0.56 to 0.77 | Not run | Pairs of instructions, and a register that nothing writes. It costs the translator two registers. |
| **The gs prefix and an address of 32 bits** | 0.58 to 0.71 | 0.28 to 0.34 | One instruction at a time |
| An interpreter | Not run. [The last one](look-ahead.md) was ten times slower than the processor. | | Nothing |

I had expected a segment's base to delay a store or its forwarding. It does not here. Intel's processors were not measured. The price is 4 GiB of addresses for each scout, so a job under `ulimit -v` cannot have one.

Calls, pushes and string instructions cannot take that form. A scout has its own copy of the stack anyway, so the translator must rewrite them. The stack pointer is then an ordinary register.

## How a jump is confined

| Way | Verdict |
|---|---|
| Align every target to 32 bytes, and mask the address | Not built. It pads all code, and no instruction may cross a boundary. |
| A table at the fs base, with an index of 32 bits | Not built. It is one instruction, but takes another 4 GiB, and the job's thread-local loads would need translating. |
| **`movzx`, then a jump through a table of 65,536 slots just below the gs base** | No store reaches there, so it needs no protection. It takes 0.96 to 0.98 ns, and a plain indirect jump 0.96 to 1.01. |

The pair counts as one step, so nothing can jump between its halves. An unused slot leads to the one exit. Direct jumps must lead to a step, and a block must end in a jump, since zeros decode as a store.
`VerifiedCode` is the only writer of the code and the table, so a translator cannot patch anything behind it.

## What real code needs

Each instruction of a file's code was judged as it is, and again with the two prefixes if it was a store. No-ops are left out. Judging takes 0.3 to 0.4 µs an instruction.

| | Accepted as it is | With the prefixes | Calls, returns, indirect jumps and the stack | Others |
|---|---|---|---|---|
| bwa | 79.9% | 11.7% | 8.4% | 0.03% |
| minimap2 | 79.7% | 10.2% | 10.1% | 0.03% |
| kraken2's `classify` | 72.1% | 13.9% | 13.9% | 0.14% |
| glibc | 78.8% | 9.2% | 11.1% | 0.94% |

The others are string instructions, atomic ones, system calls and thread-local stores. A scout's copies are its own, so it can drop the `lock`.

## How it was checked

A test against the decoder would share its mistakes. So `fuzz_verifier` runs each accepted block on the processor, one instruction at a time, where only the span is writable and a system call becomes a signal.
It decodes nothing. 600,000 seeded inputs of up to 1 KB found no escape. Then each rule was taken out in turn.

| Without the rule on | The fuzzer's first failing input, of 20,000 | The unit tests |
|---|---|---|
| The gs prefix; the address's size; conditional stores | 15; 47; 49 | Fail |
| The list of instructions; special registers | 28; 1,278, which hung it | Fail |
| The table's index; its offset; a prefix on its jump | 45; 11; 111 | Fail |
| A direct jump's target; its prefix; a block's end | 582; 1,729; 3 | Fail |
| `bts` with a register; hidden operands; needless prefixes | None | Fail |
| The width of `movzx` | None | Fail |

The three in one row guard against what another processor might do. Without the last, the fuzzer's jumps only read unmapped memory.

## A second look

Someone who had not written it then swept the opcodes: 31 million encodings, with each prefix and pair of prefixes, REX, VEX and EVEX. The verifier accepted 596,000. Each ran on an AMD EPYC twice, once with small
addresses and once with negative ones. None left its bounds, and the processor took the same length for each that it finished. 25,000 were illegal there: `ud2`, half-precision arithmetic and the Xeon Phi's. So `objdump` was asked too.
It gave the same lengths, but for a REX before `fwait` and some aliases of x87 and fence instructions that it does not know. And it showed no store that Zydis takes for a load.
I had expected such a mistake in Zydis's tables, or an address of 32 bits that a processor extends by its sign. There was neither. No Intel processor was at hand.

| Found | Fix |
|---|---|
| `66 f3 0f 7e` passed as a load. With 66 alone it is a store, and the manuals do not define the mix. This processor loads. | One such prefix at most, but for four instructions that need two |
| If memory ran out inside `append`, its marks stayed, and `publish` then accepted code that was never written. Zeros are a store. A failing `operator new` showed it. | The size grows only after the bytes are written. |
| A copy of a `VerifiedCode` would write over the blocks of the first. | It cannot be copied. |
| The fuzzer saw a wrong length only if the stray bytes escaped. | It compares each length with the processor's. |
| A stack pointer 4 KB above the end of the signal stack had the handler write below that stack, where the table could lie. With SS_AUTODISARM it did not. | The header asks for that flag, and the fuzzer sets it. |
| The header did not ask for the gs base, for dropping the job's handlers, for care in resuming after a failed load, for serializing before new code, or for an end without a core. | It does. |

The fuzzer's 5,000 seeded inputs pass with and without random addresses, in the legacy layout, and on QEMU's Nehalem, which has no AVX. On its Haswell they hung at an input that has `fwait`, but not when that ran alone:
one run left its x87 state to the next. Each now ends with `fninit`. QEMU 7.2 itself then aborts at input 2,414, on a valid `vroundss`, so the fuzzer is not for that emulator.

`translator_test.cc` has a small translator. Its output is accepted, runs, and leaves its results in the span alone. Each of ten deliberate flaws in it is refused.

## What it leaves to the scout's runtime

`verified_code.h` lists that. Above all, loads are not confined, so the translator must keep them from filling holes and reading devices. And a program that maps over the span
would get the scout's stores, so the hooks must end scouts first, as they do for [stubs](../bugs/lines-and-the-programs-own-calls.md).
