"""An NBD client: volume.py URI RECORD FIRST_ID SECONDS LEAVING.

It reads the whole volume, works on it over several connections until they break or the time is up,
and reads it all again. Each request is recorded before it is sent, and its reply after it has
come. FIRST_ID must exceed all ids in the record, and seeds the requests. LEAVING of about 100
steps send writes on a further connection, and close that without waiting for the replies.
"""

import contextlib
import itertools
import json
import os
import random
import struct
import sys
import threading
import time

import nbd

CELL = 2048
STRIPE = 128  # Cells. Each stripe is written by one connection, and read by all.
CONNECTIONS = 4
STEPS = ("read", "write", "trim", "zero", "flush", "leave")
GARBLED = -1
HEADER = struct.Struct("<QQ")
NOISE = random.Random(0).randbytes(1 << 20)
ZEROS = bytes(CELL)


def stamped(stamp, cell):
    start = (stamp * 7919 + cell * 104729) % (len(NOISE) - CELL)
    return HEADER.pack(stamp, cell) + NOISE[start : start + CELL - HEADER.size]


def stamped_cells(stamp, first, count):
    return b"".join(stamped(stamp, first + i) for i in range(count))


def stamp_of(content, cell):
    if content == ZEROS:
        return 0
    stamp = HEADER.unpack_from(content)[0]
    return stamp if stamp and content == stamped(stamp, cell) else GARBLED


class Connection:
    def __init__(self, uri, record, ids):
        self.uri = uri
        self.record = record
        self.ids = ids
        self.nbd = nbd.NBD()
        self.request({"op": "connect"}, lambda _: self.nbd.connect_uri(uri))

    def alive(self):
        return self.nbd.aio_is_ready()

    def note(self, **fields):
        os.write(self.record, json.dumps({"t": time.monotonic(), **fields}).encode() + b"\n")

    def request(self, fields, send):
        number = next(self.ids)
        self.note(id=number, **fields)
        try:
            self.note(id=number, got=send(number))
        except nbd.Error as error:
            self.note(id=number, error=error.string)
            time.sleep(0.005)

    def stamps(self, first, count):
        data = self.nbd.pread(count * CELL, first * CELL)
        return [stamp_of(data[i * CELL : (i + 1) * CELL], first + i) for i in range(count)]

    def read(self, first, count):
        fields = {"op": "read", "first": first, "count": count}
        self.request(fields, lambda _: self.stamps(first, count))

    def change(self, op, first, count, fua):
        flags = nbd.CMD_FLAG_FUA if fua else 0

        def send(stamp):
            if op == "write":
                self.nbd.pwrite(stamped_cells(stamp, first, count), first * CELL, flags)
            else:
                getattr(self.nbd, op)(count * CELL, first * CELL, flags)

        self.request({"op": op, "first": first, "count": count, "fua": fua}, send)

    def send_and_close(self, firsts):
        other, stamps = nbd.NBD(), []
        other.connect_uri(self.uri)
        for first in firsts:
            stamps.append(next(self.ids))
            self.note(id=stamps[-1], op="write", first=first, count=3, fua=False, left=True)
        for stamp, first in zip(stamps, firsts, strict=True):
            other.aio_pwrite(stamped_cells(stamp, first, 3), first * CELL)
        while other.aio_get_direction() & nbd.AIO_DIRECTION_WRITE:
            other.poll(-1)
        return stamps

    def leave(self, first, count):
        """The reply to a later read stands for those to the writes, so it is recorded after them.
        Without it, they may or may not have been carried out."""
        with contextlib.suppress(nbd.Error):
            stamps = self.send_and_close(range(first, first + count - 2, 3))
            got = self.stamps(first, count)
            for stamp in stamps:
                self.note(id=stamp, got=None)
            self.request({"op": "read", "first": first, "count": count}, lambda _: got)

    def flush(self):
        self.request({"op": "flush"}, lambda _: self.nbd.flush())

    def read_all(self, stripes):
        for stripe in stripes:
            if self.alive():
                self.read(stripe * STRIPE, STRIPE)

    def work(self, turn, draw, end, leaving):
        if not self.alive():
            return
        stripes = range(self.nbd.get_size() // CELL // STRIPE)
        mine = stripes[turn::CONNECTIONS]
        self.read_all(mine)
        while self.alive() and time.monotonic() < end:
            what = draw.choices(STEPS, (60, 36, 1, 1, 0.5, leaving))[0]
            among = stripes if what == "read" else mine
            stripe = draw.choice(among[:2] if draw.random() < 0.2 else among)
            count = draw.choice((1, 3, 4, 4, 4, 8, 21, 64))
            first = stripe * STRIPE + draw.randrange(STRIPE - count + 1)
            if what == "flush":
                self.flush()
            elif what == "read":
                self.read(first, count)
            elif what == "leave":
                self.leave(first, count)
            else:
                self.change(what, first, count, fua=draw.random() < 0.02)
        self.read_all(mine)


def main(uri, path, first_id, seconds, leaving):
    record = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)
    ids = itertools.count(int(first_id))
    end = time.monotonic() + float(seconds)

    def work(turn):
        draw = random.Random(f"{first_id}/{turn}")
        Connection(uri, record, ids).work(turn, draw, end, float(leaving))

    # A client that connects again learns by a FLUSH whether its earlier writes have lasted.
    if (first := Connection(uri, record, ids)).alive():
        first.flush()
    threads = [threading.Thread(target=work, args=(turn,)) for turn in range(CONNECTIONS)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()


if __name__ == "__main__":
    main(*sys.argv[1:])
