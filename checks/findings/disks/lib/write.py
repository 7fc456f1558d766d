"""write.py HOW DISK: gets ready, prints a line, and waits for one. It then fills the disk's first MiB with the byte 187, prints a line, and stays.

parked             by a file that no process has a descriptor of meanwhile, as with one that nfsd holds
mapped             by a mapping whose descriptor it has closed
mapped-device      by a mapping that it makes just then, and removes again
other-device-node  by a node of its own, which it has had open
late-device-node   by one that it opens just then
"""

import ctypes
import mmap
import os
import socket
import stat
import sys

DATA = b"\xbb" * (1 << 20)
how, disk = sys.argv[1:]


def await_turn() -> None:
    print(flush=True)
    sys.stdin.readline()


def park(end: socket.socket, file: int) -> None:
    socket.send_fds(end, [b"."], [file])
    os.close(file)


def open_new_node() -> int:
    os.mknod(f"{disk}.node", stat.S_IFBLK | 0o600, os.stat(disk).st_rdev)
    return os.open(f"{disk}.node", os.O_RDWR)


def write(file: int) -> None:
    os.pwrite(file, DATA, 0)
    os.fsync(file)


match how:
    case "parked":
        near, far = socket.socketpair()
        park(near, os.open(disk, os.O_RDWR))
        await_turn()
        write(file := socket.recv_fds(far, 1, 1)[1][0])
        park(near, file)
    case "mapped":
        # Python's own mappings keep a descriptor.
        libc = ctypes.CDLL(None)
        libc.mmap.restype = ctypes.c_void_p
        address = libc.mmap(None, len(DATA), mmap.PROT_WRITE, mmap.MAP_SHARED, file := os.open(disk, os.O_RDWR), ctypes.c_long(0))
        os.close(file)
        await_turn()
        ctypes.memmove(address, DATA, len(DATA))
    case "mapped-device":
        await_turn()
        with open(disk, "r+b") as device, mmap.mmap(device.fileno(), len(DATA)) as mapping:
            mapping.write(DATA)
            mapping.flush()
    case "other-device-node":
        file = open_new_node()
        await_turn()
        write(file)
    case "late-device-node":
        await_turn()
        write(file := open_new_node())
        os.close(file)
    case _:
        sys.exit(__doc__)
await_turn()
