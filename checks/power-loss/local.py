"""The whole fleet on this machine, in namespaces, with cuts at random. A disk is an ext4 image, which a cut shuts down with its journal unwritten."""

import fcntl
import os
import random
import signal
import struct
import subprocess
import time
from collections.abc import Collection
from pathlib import Path

from fleet import Record, run

EXT4_IOC_SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, 2
HOSTS = {name: f"10.9.0.{number}" for number, name in enumerate("abcd", 1)}
CONTROLLERS, STORAGE = ["10.9.0.11", "10.9.0.12", "10.9.0.13"], "10.9.0.254"
SCRATCH = Path("/mnt")


class Machine:
    def __init__(self, address: str, command: list[str], record: Path) -> None:
        self.address, self.name = address, f"m{address.split('.')[-1]}"
        self.image, self.disk = SCRATCH / f"{self.name}.image", SCRATCH / self.name
        self.record = Record(record / self.name)
        self.command = [*command, "--disk", self.disk, "--record", self.record.directory]
        run("sh", "-ec", f"mkdir {self.disk}; truncate -s 2G {self.image}; mkfs.ext4 -q {self.image}")
        self.boot()

    def boot(self) -> None:
        script = f"""mount -no loop,discard,noauto_da_alloc {self.image} {self.disk}; ip link set lo up
            ip link add eth0 address 02:00:00:00:00:{self.name[1:]:0>2} type veth peer {self.name} netns {os.getpid()}
            ip address add {self.address}/24 dev eth0; ip link set eth0 up; nsenter -t {os.getpid()} -n ip link set {self.name} master net up
            exec unshare -pf --kill-child --mount-proc "$@" """
        self.process = self.record.spawn("rig", "unshare", "-mn", "sh", "-ec", script, "sh", *self.command)
        while not self.first_process():
            time.sleep(0.05)

    def first_process(self) -> int:
        """0 until the machine is set up. Its end kills all the others."""
        own = Path(f"/proc/{self.process.pid}/task/{self.process.pid}")
        return int((own / "children").read_text() or 0) if (own / "comm").read_text() == "unshare\n" else 0

    def cut(self) -> None:
        # This keeps the file system from being unmounted, and so synced, when its processes end.
        disk = os.open(f"/proc/{self.process.pid}/root{self.disk}", os.O_RDONLY)
        run("ip", "link", "delete", self.name)
        os.kill(self.first_process(), signal.SIGKILL)
        self.process.wait()
        fcntl.ioctl(disk, EXT4_IOC_SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
        os.close(disk)


def cut(machines: Collection[Machine], seconds: float) -> None:
    for machine in machines:
        machine.cut()
    time.sleep(seconds)
    for machine in machines:
        machine.boot()


def run_fleet(rig: list[str], operators: list[str], record: Path, seconds: int, gap_s: float) -> None:
    """Needs namespaces of its own. `rig` starts a role, once that is added."""
    run("sh", "-ec", f"mount -nt tmpfs scratch {SCRATCH}; mkdir {SCRATCH}/storage; ip link set lo up")
    run("sh", "-ec", f"ip link add net up address 02:00:00:00:00:fe type bridge; ip address add {STORAGE}/24 dev net")
    fleet = ["--hosts", ",".join(map("=".join, HOSTS.items())), "--controllers", ",".join(CONTROLLERS), "--storage", STORAGE]
    subprocess.Popen([*rig, *fleet, "storage", "--disk", SCRATCH / "storage", "--record", record / "storage"])
    hosts = [Machine(address, [*rig, *fleet, "host", name], record) for name, address in HOSTS.items()]
    controllers = [Machine(address, [*rig, *fleet, "controller", address], record) for address in CONTROLLERS]
    while len(list(record.glob("*/consoles/*.console"))) < len(hosts):
        time.sleep(1)
    time.sleep(15)
    clients = subprocess.Popen([*rig, *fleet, "operators", *operators, "--record", record / "operators"])
    end = time.time() + seconds
    while time.time() + gap_s < end:
        time.sleep(gap_s * random.uniform(0.5, 1.5))
        cut(set(random.choices(hosts * 3 + controllers, k=random.choice([1, 1, 2]))), random.uniform(1, 8))
    # Each guest reads all its cells as it boots.
    cut(hosts, 1)
    clients.wait()
