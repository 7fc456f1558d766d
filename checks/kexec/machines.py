"""A controller and hosts that each boot Debian through GRUB, in an emulator, on a network of their own."""

import shlex
import subprocess
import sys
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
IMAGE = Path("/var/cache/decant-lab/kexec")
OLD, NEW = ((IMAGE / f"{age}-kernel").read_text().strip() for age in ("old", "new"))
# The last byte of each machine's addresses, as the image has them.
BYTES = {"ctl": "01", "a": "10", "b": "11", "c": "12"}
MACHINE = "-accel tcg -cpu max,la57=off -M q35 -m 1536 -nodefaults -display none -device i6300esb"
TICKS_FOR_ALL_PAGES = 65
PATIENCE_S = 1800
STARTED = time.monotonic()

DOMAIN = """<domain type='qemu'><name>{name}</name><memory unit='MiB'>64</memory><features><acpi/></features>
<os><type arch='x86_64' machine='q35'>hvm</type><kernel>/srv/vms/guest</kernel><cmdline>2</cmdline></os>
<devices><serial type='pty'><log file='/srv/vms/{name}.log' append='on'/></serial></devices></domain>"""


def say(text: str) -> None:
    print(f"[{time.monotonic() - STARTED:4.0f} s] {text}", flush=True)


def until(what: str, is_so: Callable[[], object]) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not is_so():
        if time.monotonic() > deadline:
            sys.exit(f"FAILED: waited in vain for {what}")
        time.sleep(2)


def side_by_side(work: Callable[[str], object], names: Iterable[str]) -> None:
    with ThreadPoolExecutor() as pool:
        list(pool.map(work, names))


class Fleet:
    """Its emulators end with the PID namespace that `run` has made."""

    def __init__(self, work: Path, hosts: str) -> None:
        self.work, self.hosts, self.shared = work, hosts.split(), work / "vms"
        self.shared.mkdir(mode=0o777)
        self.shared.chmod(0o777)
        flags = "-m32 -O1 -ffreestanding -fno-pic -fno-stack-protector -nostdlib -static"
        flags += " -Wl,-N,-Ttext=0x100000,--build-id=none,--no-warn-rwx-segments"
        # An emulated guest of an emulated host would otherwise take all of that host's processor.
        flags += " -DPAGES_AT_ONCE=2"
        guest = ROOT / "checks/findings/libvirt/lib/guest.c"
        subprocess.run(["gcc", *flags.split(), "-o", self.shared / "guest", guest], check=True)
        for command in ("link set lo up", "link add fleet up type bridge", "address add 192.0.2.254/24 dev fleet"):
            subprocess.run(["ip", *command.split()], check=True)
        side_by_side(self.boot, ["ctl", *self.hosts])
        (package,) = (ROOT / "target").glob("decant_*.deb")
        (self.shared / package.name).write_bytes(package.read_bytes())
        self.on("ctl", f"cp /srv/vms/{package.name} .")
        say("the machines are up")

    def boot(self, name: str) -> None:
        disk, tap = self.work / f"{name}.qcow2", f"tap-{name}"
        subprocess.run(["qemu-img", "create", "-qfqcow2", "-Fraw", "-b", IMAGE / "disk", disk], check=True)
        subprocess.run(["ip", "tuntap", "add", tap, "mode", "tap"], check=True)
        subprocess.run(["ip", "link", "set", tap, "master", "fleet", "up"], check=True)
        machine = MACHINE.split()
        machine += ["-serial", f"file:{self.work}/{name}.console", "-drive", f"file={disk},if=virtio,cache=unsafe"]
        machine += ["-netdev", f"tap,id=net,ifname={tap},script=no,downscript=no"]
        machine += ["-device", f"virtio-net-pci,netdev=net,romfile=,mac=52:54:00:00:00:{BYTES[name]}"]
        machine += ["-virtfs", f"local,mount_tag=vms,path={self.shared},security_model=passthrough"]
        subprocess.Popen(["qemu-system-x86_64", *machine], stdin=subprocess.DEVNULL)
        self.await_up(name)
        self.on(name, f"echo {name} >/etc/hostname; hostname {name}" + ("" if name == "ctl" else "; update-grub"))

    def attempt(self, name: str, script: str) -> tuple[int, str]:
        """Runs a script in root's login shell. Gives its exit code, and all that it printed."""
        ssh = ["ssh", "-F", "none", "-i", str(IMAGE / "id_ed25519"), "-o", f"UserKnownHostsFile={IMAGE}/known_hosts"]
        ssh += ["-o", "ConnectTimeout=20", "-o", "ServerAliveInterval=30", "-o", "BatchMode=yes"]
        ssh += [f"root@192.0.2.{int(BYTES[name])}", f"bash --login -ec {shlex.quote(script)}"]
        ended = subprocess.run(
            ssh, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=False
        )
        return ended.returncode, ended.stdout.strip()

    def on(self, name: str, script: str, expected: int = 0) -> str:
        code, printed = self.attempt(name, script)
        if code != expected:
            sys.exit(f"FAILED: on {name}, `{script}` ended with {code}, not {expected}:\n{printed}")
        return printed

    def operator(self, script: str, expected: int = 0) -> str:
        say(f"$ {script}")
        printed = self.on("ctl", script, expected)
        say(printed)
        return printed

    def await_up(self, name: str) -> None:
        until(f"{name} to boot", lambda: self.attempt(name, "[ -e /srv/vms/guest ]")[0] == 0)

    def put(self, name: str, path: str, script: str) -> None:
        self.on(name, f"printf '%s\\n' {shlex.quote(script)} | install -D /dev/stdin {path}")

    def console(self, name: str) -> str:
        return (self.work / f"{name}.console").read_text(errors="replace")

    def start_guest(self, host: str, name: str) -> None:
        (self.shared / f"{name}.xml").write_text(DOMAIN.format(name=name))
        self.on(host, f"virsh define /srv/vms/{name}.xml; virsh start {name}")
        until(f"{name} to tick", lambda: self.ticks(name))

    def ticks(self, guest: str) -> list[int]:
        log = (self.shared / f"{guest}.log").read_text(errors="replace")
        assert "BAD" not in log, f"{guest} has found its memory wrong"
        return [int(words[1]) for words in map(str.split, log.split("\n")[:-1]) if words[:1] == ["tick"] and words[1:]]

    def check_alive(self, guest: str) -> None:
        """The guest runs, has never started afresh, and has found its memory right."""
        before = len(self.ticks(guest))
        until(f"{guest} to tick", lambda: len(self.ticks(guest)) > before + TICKS_FOR_ALL_PAGES)
        ticks = self.ticks(guest)
        assert ticks.count(ticks[0]) == 1, f"{guest} has started afresh"

    def kernel(self, host: str) -> str:
        return self.on(host, "uname -r")

    def came_by_kexec(self, host: str) -> bool:
        return "BOOT_IMAGE=" not in self.on(host, "cat /proc/cmdline")
