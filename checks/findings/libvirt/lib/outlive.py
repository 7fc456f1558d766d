"""outlive.py PID FILE: kills a QEMU but keeps its sockets open, so that libvirtd does not notice. Then makes FILE."""
import ctypes, os, select, signal, sys

PIDFD_GETFD = 438
pid, libc = int(sys.argv[1]), ctypes.CDLL(None)
process = os.pidfd_open(pid)
sockets = [int(it.name) for it in os.scandir(f"/proc/{pid}/fd") if os.path.realpath(it).count("socket:")]
assert any([libc.syscall(PIDFD_GETFD, process, it, 0) >= 0 for it in sockets])
os.kill(pid, signal.SIGKILL)
select.select([process], [], [])
open(sys.argv[2], "w").close()
signal.pause()
