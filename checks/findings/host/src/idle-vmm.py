# The least VMM that speaks the attach protocol. Its guest does nothing.
import ctypes, json, mmap, os, socket, struct
launch = json.loads(os.environ['DECANT_LAUNCH']); ram = mmap.mmap(os.open(launch['ram'], os.O_RDWR), 0)
address = ctypes.addressof(ctypes.c_char.from_buffer(ram)); userfaultfd = ctypes.CDLL(None).syscall(323, os.O_NONBLOCK)
listener = socket.socket(socket.AF_UNIX); listener.bind(launch['socket']); listener.listen(); has_run = False
while True:
    with listener.accept()[0] as line:
        while head := line.recv(8, socket.MSG_WAITALL):
            kind, length = struct.unpack('<II', head); length and line.recv(length, socket.MSG_WAITALL); has_run |= kind == 5
            reply, body = {1: (101, struct.pack('<Q', address)), 3: (103, b'x'), 6: (104, bytes([has_run]))}.get(kind, (102, b''))
            socket.send_fds(line, [struct.pack('<II', reply, len(body)) + body], [userfaultfd] * (kind == 1))
