#!/usr/bin/env python3
"""Host a's storage stalls for some seconds, so `vm start x` waits there. Meanwhile the controller restarts, and the command exits with 4.
`vm list` has no x, so x is started again, on b. That must be refused, or a's boot must not go on. The guests are stock QEMUs.
`cut`: no restart; a is cut off from the controller for 5.5 s.  `control`: the storage stalls, and nothing else happens."""
import glob
import json
import signal
import subprocess
import sys

sys.dont_write_bytecode = True
from pathlib import Path

from common import *

how = "control" if CONTROL else "cut" if "cut" in sys.argv else "restart"
qemu = '[vmm.qemu]\nkind = "qemu"\ndirectories = ["/run/vms"]\n'
fleet = Fleet(isolate(), "ab", 256, etcd=ETCD, extra={"a": qemu, "b": qemu})
a, b = fleet.hosts.values()
kernel = shutil.copy("target/guests/linux.kernel", fleet.work / "kernel")
for host in (a, b):
    host.path("/run/vms").mkdir(), shutil.copy(kernel, host.path("/run/vms/kernel"))
storage = subprocess.Popen(["nsenter", "-t", str(a.init), "-m", "qemu-storage-daemon", "--blockdev", f"driver=file,node-name=f,filename={kernel},read-only=on",
                            "--export", "type=fuse,id=e,node-name=f,mountpoint=/run/vms/kernel,allow-other=on"])
until(lambda: "/run/vms/kernel" in Path(f"/proc/{a.init}/mounts").read_text(), 10, "storage"), time.sleep(1.5)
settings = json.dumps({"accel": "tcg", "kernel": "/run/vms/kernel", "cmdline": "console=ttyS0 rootwait root=/dev/none"})
start = lambda host: fleet.decant("vm", "start", "x", "--memory", "128MiB", "--vmm", "qemu", "--host", host, "--settings", settings)


def waits_for_storage():
    places = [it for pid in a.processes() for it in glob.glob(f"/proc/{pid}/task/*/wchan")]
    return subprocess.run(["grep", "-sq", "request_wait_answer\\|fuse", *places], check=False).returncode == 0


storage.send_signal(signal.SIGSTOP)
calls, began = [], now()
first = spawn(lambda: calls.append(start("a")))
until(waits_for_storage, 30, "the first boot to reach the storage")
if how == "restart":
    node = faults.leader(fleet)
    with node.hands:
        node.kill(), node.start()
elif how == "cut":
    faults.play(faults.orphan(fleet, a, None), 5.5).join(), first.join()
    until(lambda: time.sleep(0.1) or listed(fleet, "x")[0] is None or now() > began + 14.5, 20, "time")
heard(fleet, "ab")
seen, second = listed(fleet, "x")[:2], start("b")
stalled = now() - began
storage.send_signal(signal.SIGCONT), first.join(), time.sleep(6)
running = [h.name for h in (a, b) if any(h.status(pid).get("Name", "").strip().startswith("qemu-system") for pid in h.processes())]
rows = [(v["host"], v["state"], (v["reason"] or "")[:10]) for v in must(fleet, "vm", "list")]
# A first boot that has waited for 15 s fails by itself.
running or (stalled > 14 and "already" in second.err) or give_up(f"nothing booted: {calls[0].err} {second.err}")
verdict(len(running) > 1, f"{how}: in a stall of {stalled:.0f} s the first `vm start x` gives {calls[0].rc}, x is listed as {seen}, and the second gives {second.rc}. Then QEMU runs on {running}, and `vm list` has {rows}")
