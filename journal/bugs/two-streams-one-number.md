# Two streams had one number, and a read got another's bytes

**Fixed.** A reader has no socket any more: [its bytes come through shared memory](../decisions/reads-through-shared-memory.md). The tests are `test_a_read_that_is_under_way_has_no_descriptor_of_its_own` and `test_raw_calls_put_a_socket_on_every_number_while_a_read_waits`. What follows is the state of 0.5.0.

## How it showed

Forty threads read an index whose every word is its own number, while one called `close_range(896, 1023)` five times a second. In 22 s, some 70 reads gave wrong bytes with no error.
Without that call, the same job was right through four deaths of its daemon.

## The cause

A read checks its socket once, and then calls `recv` by number until it has all. If the program closed the number in between, another thread's new stream got it, as the lowest free one.
Both then took from one stream, and data has no header after its first byte.

## Options

| Option | Why not |
|---|---|
| Hide the sockets from `close`, `close_range` and `dup2` | Raw calls pass, and `dup2` has to get its number. |
| Only check the socket after the read | That saves the thread that stole, and not the one that was robbed. |
| **Give each lane numbers of its own, and check afterwards too** | Chosen. The check is one `fstat` a read, and covers a number that the program has taken. |

`F_DUPFD` gives the next free number if the wanted one is taken, so a socket that has been on any other number is dropped unused.

## The program's own socket

If a program put a socket of its own on a stream's number in the middle of a read, the read was right, but it consumed bytes of that socket. Now `close`, `close_range`, `closefrom`, `dup2` and `dup3` first take the number from the reader, and wait until it has let go.
They wait for at most 2 s, since a reader whose buffer has the program's userfaultfd may depend on the closing thread. Such a reader is inside a call that has its socket already, and begins no other.

The same holds for those calls through `syscall`, which libuv uses for `close`. Raw calls still pass. So would a reader that is kept from running for those 2 s between loading the number and its call.

The test holds one thread in the middle of an answer with a userfaultfd on its buffer.

**KW19, partly fixed.** A reader that waited for its node called `recv` again every tenth of a second, and so took the bytes of a socket that a raw call had put on its number. An earlier attempt had missed that, since it held the reader inside one call.
The reader now checks the socket's inode before each call, which costs an `fstat`. `test_a_raw_call_puts_a_socket_on_a_waiting_streams_number` fails without that.

What is left is the moment between the check and the call, since no call takes a descriptor by anything but its number. Only streams in shared memory would close it, and they were not built. `test_or_does_so_just_before_the_readers_call` holds the reader in that moment with a tracer, and is expected to fail.
