"""client.py FD DIRECTORY OPTION...: one host's client of a file server, as a FUSE mount on descriptor FD.

It shows the files in DIRECTORY, and lets the kernel cache their sizes for an hour. The options are `writeback_cache`, and
`fixed`, with which no file can be made.
"""
import errno, os, struct, sys

fuse, options, names = int(sys.argv[1]), sys.argv[3:], [None, "."]
os.chdir(sys.argv[2])
LOOKUP, GETATTR, SETATTR, UNLINK, OPEN, READ, WRITE, STATFS, INIT, CREATE = 1, 3, 4, 10, 14, 15, 16, 17, 26, 35

def attributes(node):
    size, mode = os.stat(names[node]).st_size, 0o40777 if node == 1 else 0o100666
    return struct.pack("6Q10I", node, size, size // 512, 0, 0, 0, 0, 0, 0, mode, 1, 64055, 64055, 0, 4096, 0)

def entry(name):
    if name not in names:
        names.append(name)
    return struct.pack("4Q2I", names.index(name), 0, 3600, 3600, 0, 0) + attributes(names.index(name))

def answer(opcode, node, body):
    if opcode == INIT:
        return struct.pack("4IHHI", 7, 28, 1 << 17, ("writeback_cache" in options) << 16, 16, 12, 1 << 17) + bytes(40)
    if opcode == LOOKUP:
        return entry(body[:-1])
    if opcode in (GETATTR, SETATTR):
        return struct.pack("QQ", 3600, 0) + attributes(node)
    if opcode == CREATE and "fixed" not in options:
        name = body[16:].split(b"\0")[0]
        open(name, "x").close()
        return entry(name) + bytes(16)
    if opcode == UNLINK:
        return os.unlink(body[:-1]) or b""
    if opcode in (READ, WRITE):
        _, offset, size = struct.unpack("QQI", body[:20])
        with open(names[node], "r+b", buffering=0) as file:
            file.seek(offset)
            return file.read(size) if opcode == READ else struct.pack("II", file.write(body[40:40 + size]), 0)
    if opcode in (OPEN, STATFS):
        return bytes(16 if opcode == OPEN else 80)
    if opcode in (18, 20, 25):  # RELEASE, FSYNC and FLUSH.
        return b""
    raise OSError(errno.ENOSYS, "")

while True:
    request = os.read(fuse, 2 << 20)
    _, opcode, unique, node = struct.unpack("IIQQ", request[:24])
    if opcode in (2, 36, 42):  # FORGET, INTERRUPT and BATCH_FORGET take no reply.
        continue
    try:
        error, reply = 0, answer(opcode, node, request[40:])
    except OSError as failure:
        error, reply = failure.errno, b""
    os.write(fuse, struct.pack("IiQ", 16 + len(reply), -error, unique) + reply)
