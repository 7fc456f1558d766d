"""A server as Nova keeps one on local storage, and what Nova does to its files before and after a block migration.

Its guest is ../files/guest.c, which prints each write once that is flushed."""

import os
import re
from pathlib import Path

from rig import MACHINE, NOVA, Host, Nova, W, say, sh, wait

HOME, BASE, INCREMENTAL = "/var/lib/nova/instances/web", "/var/lib/nova/instances/_base/image", 1 << 7
CONSOLE = Path(f"{W}/shared/console")
CELL_BYTES = 1 << 16


def make_disk(host: Host) -> None:
    host.sh(f"mkdir -p {HOME}; qemu-img create -f qcow2 -F raw -b {BASE} {HOME}/disk 256M")


def boot(host: Host, others: list[Host], more: str = "") -> None:
    sh(f"""gcc -m32 -O1 -ffreestanding -fno-pic -fno-stack-protector -nostdlib -static -Wl,-N,-Ttext=0x100000,--build-id=none \
           -o {W}/shared/guest checks/findings/files/guest.c; touch {CONSOLE}""")
    for each in host, *others:
        each.sh(f"mkdir -p {os.path.dirname(BASE)} /var/log/libvirt/qemu; truncate -s 256M {BASE}")
    make_disk(host)
    Path(f"{W}/shared/web.xml").write_text(f"""<domain type='qemu'><name>web</name><uuid>{b"web".hex():0>32}</uuid><memory unit='MiB'>64</memory>{more}
        <os><type arch='x86_64' machine='{MACHINE}'>hvm</type><kernel>{W}/shared/guest</kernel></os><features><acpi/></features><devices>
        <disk type='file'><driver type='qcow2'/><source file='{HOME}/disk'/><target dev='vda' bus='virtio'/><address type='pci' bus='0' slot='16'/></disk>
        <serial type='file'><source path='{CONSOLE}' append='on'/></serial><controller type='usb' model='none'/><memballoon model='none'/></devices></domain>""")
    hard_reboot(host)


def hard_reboot(host: Host) -> None:
    """As Nova's: a new definition, on the files that are there."""
    host.virsh("'destroy web; undefine web'", check=False)
    wait(lambda: "error" not in host.virsh(f"'define {W}/shared/web.xml; start web'", check=False), 30, f"{host.name} to start the server")
    await_writes()
    wait(lambda: any((vm["spec"]["name"], vm["state"]) == ("web", "running") for vm in host.report()["vms"]), 30, "the agent to find it")


def await_writes(count: int = 1) -> None:
    before = CONSOLE.read_bytes().count(b" ok\n")
    wait(lambda: CONSOLE.read_bytes().count(b" ok\n") >= before + count, 90, "the guest's writes")


def power_off_from_inside(host: Host) -> None:
    host.virsh("qemu-monitor-command web --hmp 'o /b 0x3ff 0x6f'")


def migrate(source: Host, destination: Host, flags: int = 0, downtime_ms: int = 50) -> Nova:
    make_disk(destination)
    return Nova(source.connect().domain(), destination.name, NOVA | INCREMENTAL | flags, downtime_ms, migrate_disks="vda")


def clean_up(nova: Nova, source: Host, destination: Host, vm: str = "web") -> Host:
    """Does what follows the monitor's end, and gives the host in Nova's record. After an error Nova deletes nothing."""
    if nova.record == "completed":
        source.virsh(f"undefine {vm} --managed-save --nvram", check=False)
        source.sh(f"rm -rf {os.path.dirname(HOME)}/{vm}")
        return destination
    if nova.record in ("failed", "cancelled"):
        destination.virsh(f"'destroy {vm}; undefine {vm} --managed-save --nvram'", check=False)
        destination.sh(f"rm -rf {os.path.dirname(HOME)}/{vm}")
    return source


def missing_writes(host: Host) -> int:
    """How many cells of the server's disk on that host lack their last confirmed write. Its guest must not be running."""
    allowed: dict[int, set[int]] = {}
    for cell, value, end in re.findall(r"^\w+ vda (\w+) \w+ (\w+) (ok)?", CONSOLE.read_text(errors="replace"), re.MULTILINE):
        if end:
            allowed[int(cell, 16)] = {int(value, 16)}
        elif int(cell, 16) in allowed:
            allowed[int(cell, 16)].add(int(value, 16))
    assert allowed, "the guest has confirmed no write"
    if said := host.sh(f"qemu-img convert -U -O raw {HOME}/disk {W}/shared/flat", check=False):
        say(said)
        return len(allowed)
    with open(f"{W}/shared/flat", "rb") as flat:
        return sum(int.from_bytes(os.pread(flat.fileno(), 4, cell * CELL_BYTES), "little") not in values for cell, values in allowed.items())
