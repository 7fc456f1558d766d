#!/usr/bin/env python3
"""Talks to guests/metal/work.c, on one vCPU, through its QEMU's memory.

    mailbox.py PID ADDRESS start MIB HOT_MIB TICKS_A_WRITE
    mailbox.py PID ADDRESS sweep       has it check every page, and prints its writes and wrong pages so far
    mailbox.py PID ADDRESS is-logged   exits with 0 if QEMU's dirty log is on, and with 3 if it is off
"""

import os
import struct
import subprocess
import sys
import time

PID, MAILBOX = sys.argv[1], int(sys.argv[2], 16)
MEMORY = os.open(f"/proc/{PID}/mem", os.O_RDWR)
CPUS, PAGES, LOW_PAGES, HOT_PAGES, PACE, SLACK, SWEEPS, PARTS = range(8)
CLOCK, SWEPT, WRITES, WRONG = range(16, 20)


def read(word: int) -> int:
    return int.from_bytes(os.pread(MEMORY, 8, MAILBOX + 8 * word), "little")


def write(word: int, value: int) -> None:
    os.pwrite(MEMORY, struct.pack("<Q", value), MAILBOX + 8 * word)


def wait(word: int, least: int) -> None:
    deadline = time.monotonic() + 90
    while read(word) < least:
        if time.monotonic() > deadline:
            sys.exit("the guest stands still")
        time.sleep(0.01)


def is_logged() -> bool:
    program = f"/proc/{PID}/exe"
    symbols = subprocess.check_output(["nm", "-D", program], text=True).splitlines()
    offset = next(line.split()[0] for line in symbols if line.endswith(" global_dirty_tracking"))
    with open(f"/proc/{PID}/maps") as maps:
        base = next(line.split("-")[0] for line in maps if line.rstrip().endswith(os.readlink(program)))
    return any(os.pread(MEMORY, 4, int(base, 16) + int(offset, 16)))


if sys.argv[3] == "is-logged":
    sys.exit(0 if is_logged() else 3)
if sys.argv[3] == "start":
    mib, hot_mib, pace = map(int, sys.argv[4:])
    wait(CLOCK, 1)
    orders = {PAGES: mib << 8, LOW_PAGES: mib << 8, HOT_PAGES: hot_mib << 8, PACE: pace, SLACK: pace, PARTS: 4, CPUS: 1}
    for word, value in orders.items():
        write(word, value)
write(SWEEPS, read(SWEPT) + 1)
wait(SWEPT, read(SWEEPS))
print(read(WRITES), read(WRONG))
