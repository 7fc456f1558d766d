"""A domain that runs guest.c, with a local disk (vda), a shared one (vdb), a local overlay (vdc), checkpoints, UEFI variables and a TPM."""

import hashlib
import json
import random
import re
import uuid
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from hosts import Host
from judge import Ledger, Violation, judge_backup
from rig import BY_STREAM, MACHINE, W, sh, wait

IMAGES, SHARED, QEMU = "/var/lib/libvirt/images", f"{W}/shared", "/var/lib/libvirt/qemu"
CELL, SIZE = 1 << 16, "18M"
BASES = {"a shared base": f"{SHARED}/base.qcow2", "a base on each host": f"{IMAGES}/base.qcow2"}
DRIVERS = ["", "cache='none'", "cache='none' io='native' discard='unmap'", "cache='writethrough'"]


def build_guest(name: str) -> None:
    sh(f"""gcc -m32 -O1 -Wall -Wextra -ffreestanding -fno-pic -fno-stack-protector -nostdlib -static \
            -Wl,-N,-Ttext=0x100000,--build-id=none -o {SHARED}/{name} {Path(__file__).parent}/{name}.c""")


def prepare_storage(hosts: list[Host]) -> None:
    build_guest("guest")
    sh(f"""set -e; cd {SHARED}; truncate -s 256K vars.fd; qemu-img create -f qcow2 base.qcow2 {SIZE}; qemu-io -c 'write -P 0x5c 14M 4M' base.qcow2""")
    for host in hosts:
        host.sh(f"cp {SHARED}/base.qcow2 {IMAGES}")


def digests(paths: list[Path]) -> dict[str, str]:
    return {str(it): hashlib.sha1(it.read_bytes()).hexdigest() for it in paths if it.is_file()}


def has_data(path: Path) -> bool:
    """A copy of the variables' template has only zeros."""
    with suppress(FileNotFoundError):
        return any(path.read_bytes())
    return False


class Domain:
    def __init__(self, name: str, host: Host, rng: random.Random, by_stream: bool = False, has_state: bool = True, own_base_on: Sequence[Host] = ()) -> None:
        """Makes it on that host, and starts it. `has_state` gives it the TPM and the variables.

        With `own_base_on`, all its disks are qcow2, and those hosts get a base that no other domain has, so that a commit may change it.
        """
        self.name, self.host, self.has_state, self.uuid = name, host, has_state, uuid.uuid4()
        self.base = rng.choice(list(BASES))
        self.formats = {"vda": rng.choice(["qcow2", "qcow2", "raw"]), "vdb": "qcow2", "vdc": "qcow2"}
        self.base_path = BASES[self.base]
        if own_base_on:
            self.base, self.base_path, self.formats["vda"] = "a base of its own", f"{IMAGES}/{name}-base.qcow2", "qcow2"
        for holder in own_base_on:
            holder.sh(f"cp {SHARED}/base.qcow2 {self.base_path}")
        self.disks = {disk: f"{SHARED if disk == 'vdb' else IMAGES}/{name}-{disk}.{kind}" for disk, kind in self.formats.items()}
        self.variables = rng.choice([f"{QEMU}/nvram", f"{QEMU}/nvram", SHARED]) + f"/{name}_VARS.fd"
        self.tpm = f"/var/lib/libvirt/swtpm/{self.uuid}/tpm2/tpm2-00.permall"
        self.console, self.bytes_read, self.ledger = Path(SHARED, f"{name}.console"), 0, Ledger()
        # Each checkpoint's place in the ledger's confirmed writes.
        self.checkpoints: dict[str, int] = {}
        self.console.touch()
        for disk in self.disks:
            self.create_image(host, disk)
        for disk in "vda", "vdb":
            host.sh(f"qemu-io -f {self.formats[disk]} -c 'write -P 0x7c 15M 2M' {self.disks[disk]}")
        Path(SHARED, f"{name}.xml").write_text(self.xml(rng, by_stream))
        host.virsh(f"define {SHARED}/{name}.xml")
        if refusal := self.start(host):
            raise RuntimeError(refusal)
        stores = {store for store, _ in self.ledger.confirmed}
        if len(stores) != len(self.disks) + 2 * has_state or not self.printed_on(host):
            raise RuntimeError(f"the guest writes only to {stores}, or its host has no log of that")

    def xml(self, rng: random.Random, by_stream: bool) -> str:
        disks = "".join(
            f"""<disk type='file'><driver type='{self.formats[disk]}' {rng.choice(DRIVERS) if path.startswith(IMAGES) else ''}/><source file='{path}'/>
                <target dev='{disk}' bus='virtio'/><address type='pci' bus='0' slot='{slot}'/></disk>"""
            for slot, (disk, path) in enumerate(self.disks.items(), 16)
        )
        # SeaBIOS boots far sooner than OVMF, and libvirt and QEMU keep the flash below it just as they keep UEFI variables.
        flash = f"<loader readonly='yes' type='pflash'>/usr/share/seabios/bios-256k.bin</loader><nvram template='{SHARED}/vars.fd'>{self.variables}</nvram>"
        tpm = "<tpm model='tpm-tis'><backend type='emulator' version='2.0'/></tpm>"
        return f"""<domain type='qemu'><name>{self.name}</name><uuid>{self.uuid}</uuid><memory unit='MiB'>64</memory>{BY_STREAM * by_stream}
            <os><type arch='x86_64' machine='{MACHINE}'>hvm</type><kernel>{SHARED}/guest</kernel>{flash * self.has_state}</os><features><acpi/></features>
            <on_crash>restart</on_crash><devices><panic model='isa'/>{disks}{tpm * self.has_state}<controller type='usb' model='none'/><memballoon model='none'/>
            <serial type='file'><source path='{self.console}' append='on'/><log file='/var/log/libvirt/qemu/{self.name}.console' append='on'/></serial>
            </devices></domain>"""

    def create_image(self, host: Host, disk: str, is_layered: bool = True) -> None:
        backing = f"-F qcow2 -b {self.base_path}" if disk == "vdc" and is_layered else ""
        host.sh(f"qemu-img create -f {self.formats[disk]} {backing} {self.disks[disk]} {SIZE}")

    def files(self) -> list[Path]:
        """All that it has on its host."""
        paths = [*self.disks.values(), *BASES.values(), self.variables, self.tpm, f"/etc/libvirt/qemu/{self.name}.xml"]
        return [self.host.path(it) for it in paths + [f"{QEMU}/checkpoint/{self.name}/{it}.xml" for it in self.checkpoints]]

    def state_files(self, host: Host) -> list[str]:
        """The files on that host's disk that have its variables or its TPM's keys, in their place or saved."""
        found = host.sh(f"find /var/lib/libvirt -xdev -type f -size +0 -not -path '{QEMU}/ram/*' 2>/dev/null", check=False).splitlines()
        is_own = re.compile(rf"{self.name}_VARS|{self.uuid}.*permall|/decant/.*permall")
        return [path for path in found if is_own.search(path) and has_data(host.path(path))]

    def printed_on(self, host: Host) -> int:
        """Grows while the guest runs on that host."""
        log = host.root / f"logs/{self.name}.console"
        return log.stat().st_size if log.exists() else 0

    def read_console(self) -> Ledger:
        with open(self.console, "rb") as file:
            file.seek(self.bytes_read)
            text = file.read()
        self.bytes_read += len(text)
        self.ledger.read(text.decode())
        return self.ledger

    def await_writes(self, boots: int = 0) -> None:
        """Waits until the guest has booted that often, and has then gone twice through its stores."""
        if wait(lambda: self.read_console().boots >= boots, 90):
            goal = self.ledger.next_write + 10
            if wait(lambda: self.read_console().next_write >= goal, 90):
                return
        raise Violation(f"the guest makes no progress on {self.host.name}, where it is {self.host.state(self.name)}")

    def start(self, host: Host) -> str:
        """Starts it from that host's definition, and has it read all its stores. Gives libvirt's refusal, if any."""
        boots = self.read_console().boots
        said = host.virsh(f"start {self.name}", check=False)
        if "error" in said:
            return said
        self.host = host
        self.await_writes(boots + 1)
        return ""

    def tracked_disks(self) -> list[str]:
        return [disk for disk, kind in self.formats.items() if kind == "qcow2"]

    def checkpoint_command(self, name: str) -> str:
        disks = (f"--diskspec {disk},checkpoint={'bitmap' if disk in self.tracked_disks() else 'no'}" for disk in self.disks)
        return f"checkpoint-create-as {self.name} {name} {' '.join(disks)}"

    def note_checkpoint(self, name: str) -> None:
        # The ledger has yet to judge the console's last two lines, whose writes may be older than the checkpoint.
        self.checkpoints[name] = len(self.read_console().confirmed) + 2

    def add_checkpoint(self, name: str) -> None:
        """Keeps one older checkpoint beside it."""
        for old in list(self.checkpoints)[:-1]:
            self.host.virsh(f"checkpoint-delete {self.name} {old}")
            del self.checkpoints[old]
        self.host.virsh(self.checkpoint_command(name))
        self.note_checkpoint(name)

    def check_backups(self, has_died: bool) -> None:
        for name, mark in self.checkpoints.items():
            written = {disk: self.read_console().written_since(mark, disk) for disk in self.tracked_disks()}
            judge_backup(name, written, self.dirty_cells(name), has_died)

    def dirty_cells(self, checkpoint: str) -> dict[str, set[int]] | str:
        """What an incremental backup takes of each disk, or libvirt's refusal to make one."""
        disks = "".join(f"<disk name='{it}' type='file' exportbitmap='since'><scratch file='{QEMU}/scratch-{it}'/></disk>" for it in self.tracked_disks())
        Path(SHARED, "backup.xml").write_text(f"""<domainbackup mode='pull'><incremental>{checkpoint}</incremental>
            <server transport='unix' socket='{QEMU}/backup'/><disks>{disks}</disks></domainbackup>""")
        said = self.host.virsh(f"backup-begin {self.name} {SHARED}/backup.xml", check=False)
        if "error" in said:
            return said
        dirty = {}
        for disk in self.tracked_disks():
            export = f"driver=nbd,server.type=unix,server.path={QEMU}/backup,export={disk},x-dirty-bitmap=qemu:dirty-bitmap:since"
            extents = json.loads(self.host.sh(f"qemu-img map --output=json --image-opts {export}"))
            # With that option, qemu-img shows a dirty extent as one with no data.
            dirty[disk] = {cell for it in extents if not it["data"] for cell in range(-(-it["start"] // CELL), -(-(it["start"] + it["length"]) // CELL))}
        self.host.virsh(f"domjobabort {self.name}")
        wait(lambda: "None" in self.host.virsh(f"domjobinfo {self.name}", check=False), 60, "the backup to end")
        return dirty

    def remove(self, hosts: list[Host]) -> None:
        for host in hosts:
            host.virsh(f"'destroy {self.name}; undefine {self.name} --nvram --tpm --checkpoints-metadata --snapshots-metadata --managed-save'", check=False)
            host.sh(f"rm -f {IMAGES}/{self.name}-* {SHARED}/{self.name}-*")
