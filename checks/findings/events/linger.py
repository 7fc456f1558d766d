"""linger.py PID FILE: traces a thread of a process, and makes FILE. Once the process has let go of its memory, it lasts 3 s more."""
import ctypes
import os
import sys
import time
from pathlib import Path

PTRACE_SEIZE = 0x4206
pid = int(sys.argv[1])
# The oldest thread after the main one lasts as long as QEMU, and takes no signal.
thread = sorted(map(int, os.listdir(f"/proc/{pid}/task")))[1]
assert ctypes.CDLL(None).ptrace(PTRACE_SEIZE, thread, 0, 0) == 0
Path(sys.argv[2]).touch()
while os.path.exists(f"/proc/{pid}/exe"):
    time.sleep(0.01)
time.sleep(3)
