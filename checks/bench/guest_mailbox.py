"""guest_mailbox.py PID ADDRESS VCPUS [MIB GB_PER_S]

Talks to the guest of guests/metal/work.c, whose mailbox is at ADDRESS in its QEMU. With a size and a rate it
starts the guest's writes. Without, it prints the time, the pages written and the wrong pages found.
"""

import os
import struct
import sys
import time

MEMORY = os.open(f"/proc/{sys.argv[1]}/mem", os.O_RDWR)
BASE, VCPUS = int(sys.argv[2], 16), int(sys.argv[3])
CLOCK, READY, WRITTEN, WRONG = range(4)


def put(word: int, value: float) -> None:
    os.pwrite(MEMORY, struct.pack("Q", int(value)), BASE + 8 * word)


def tallies(word: int) -> list[int]:
    offsets = (BASE + 128 * vcpu + 8 * word for vcpu in range(1, VCPUS + 1))
    return [struct.unpack("Q", os.pread(MEMORY, 8, offset))[0] for offset in offsets]


def await_all(word: int) -> None:
    while not all(tallies(word)):
        time.sleep(0.1)


def start(mib: int, gb_per_s: float) -> None:
    await_all(CLOCK)
    began, cycles = time.time(), max(tallies(CLOCK))
    time.sleep(0.5)
    hz = (max(tallies(CLOCK)) - cycles) / (time.time() - began)
    low_mib = mib if mib < 2816 else 2048
    cycles_per_page = hz * VCPUS * 4096 / (gb_per_s * 1e9)
    for word, value in enumerate([mib * 256, low_mib * 256, mib * 64, cycles_per_page, hz / 100, 1, 1], 1):
        put(word, value)
    put(0, VCPUS)
    await_all(READY)


if len(sys.argv) > 4:
    start(int(sys.argv[4]), float(sys.argv[5]))
else:
    print(time.time(), sum(tallies(WRITTEN)), sum(tallies(WRONG)))
