# The cipher's library

**Result.** Pages are encrypted with AES-256-GCM by Intel's multi-buffer library, in 0.5 µs against OpenSSL's 2.9.

## Problem

Every fetched page is decrypted, and every message's header too. In a sequential pass over lent
memory OpenSSL took 21% of the node's time, more than all of pagelend's own code.

## Options

One 8 KB page, on an AMD EPYC with VAES.

| Option | Time |
|---|---|
| OpenSSL 3.0, AES-256-GCM | 2.9 µs |
| OpenSSL 3.0, AES-128-GCM | 2.2 µs |
| OpenSSL 3.0, AES-256-OCB | 1.8 µs |
| Intel's multi-buffer library 1.3, AES-256-GCM | 0.5 µs, and 29 ns for a 48-byte header |

## Choice

Intel's library, which Debian ships. The algorithm stays the same, and a test checks it against
OpenSSL's. The cipher's share of that profile fell from 21% to 7%.

It is for x86-64 only, as the agent already is. Its set-up touches 3.5 MB of code, which took an idle
node from 10.9 MB resident to well over its allowance of 10 MB. Since nearly all of that is code that
start-up alone needs, the node now gives its read-only pages back every three seconds, and has about
3 MB of them resident when idle and 4.5 MB when busy. Giving them back once was not enough: the
kernel maps 64 KB around each fault, and one job's start brought back 7 MB.
