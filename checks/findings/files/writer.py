"""A domain that runs writer.c on up to three local disks, and what its tenant and its hosts' operator may do to it between two moves."""

import json
import os
import random
import time
import uuid
from pathlib import Path
from typing import Any

from blocks import BLOCK, STRANGERS_BLOCKS, TABLE_WORDS, BlockLedger, contents
from domain import IMAGES, QEMU, SHARED, Domain, digests
from hosts import DECANT
from judge import Violation, judge_bystanders, judge_requests
from local_disks import FILTER, IO_THREAD, Disk, VolumeHost
from rig import MACHINE, SUITE, W, say, sh, wait

TABLES = 16 << 20
# By the tenant, which must all succeed.
EVENTS = ["restart", "offline write", "write below the cache", "restore into a new file", "snapshot and commit", "block copy"]
EVENTS += ["resize", "shrink and grow", "backup", "checkpoint", "redefine", "define from the live XML"]
# By the operator: to what the other host keeps of the disks, and to a disk under its running guest.
MEDDLING = ["write to the seed", "delete the seed", "write to the other base", "write to the other volume", "copy the other base again", "another writer"]


class Writer(Domain):
    def __init__(self, name: str, hosts: list[VolumeHost], kinds: list[str], rng: random.Random) -> None:
        self.name, self.hosts, self.rng, self.has_state, self.uuid = name, hosts, rng, False, uuid.uuid4()
        self.host = rng.choice(hosts)
        self.local = [Disk(name, index, kind, rng) for index, kind in enumerate(kinds)]
        self.disks, self.formats = {it.target: it.path for it in self.local}, {it.target: it.format for it in self.local}
        self.ledger = BlockLedger([disk.create(self.host, self.other(), rng) for disk in self.local])
        for disk, blocks in zip(self.local, self.ledger.disks, strict=True):
            blocks.frees_to_noise = disk.kind == "qcow2 with LUKS" and "discard='unmap'" in disk.driver
            if disk.format == "qcow2" and not disk.is_encrypted:
                blocks.cluster_blocks = {"qcow2 with small clusters": 1, "qcow2 with subclusters": 4}.get(disk.kind, 16)
        self.console, self.bytes_read = Path(SHARED, f"{name}.console"), 0
        # The digests of files that must stay as they are, by their paths.
        self.precious = digests([host.path(disk.base) for host in hosts for disk in self.local if disk.base])
        # Whether the other host's volumes hold someone else's data.
        self.has_foreign_volume = False
        self.may_have_arrived = False
        self.has_io_thread = any(IO_THREAD in disk.driver for disk in self.local)
        self.console.touch()
        Path(SHARED, f"{name}.xml").write_text(f"""<domain type='qemu'><name>{name}</name><uuid>{self.uuid}</uuid><memory unit='MiB'>32</memory>
            <os><type arch='x86_64' machine='{MACHINE}'>hvm</type><kernel>{SHARED}/writer</kernel></os><features><acpi/></features>
            {'<iothreads>1</iothreads>' * self.has_io_thread}
            <devices>{''.join(disk.xml() for disk in self.local)}<controller type='usb' model='none'/><memballoon model='none'/>
            <serial type='file'><source path='{self.console}' append='on'/><log file='/var/log/libvirt/qemu/{name}.console' append='on'/></serial>
            </devices></domain>""")
        self.other().sync()
        self.redefine()
        self.start_or_fail()

    def other(self) -> VolumeHost:
        return self.hosts[self.host is self.hosts[0]]

    def data_bytes(self) -> int:
        return BLOCK * sum(len(disk.values) - disk.values.count(0) for disk in self.ledger.disks)

    def monitor(self, command: str, **arguments: Any) -> Any:
        return json.loads(self.host.virsh(f"qemu-monitor-command {self.name} '{json.dumps({'execute': command, 'arguments': arguments})}'"))["return"]

    def set_mode(self, mode: str) -> None:
        """One of writer.c's letters."""
        self.monitor("human-monitor-command", **{"command-line": f"o /b 0x3ff {ord(mode)}"})

    def work(self, mode: str, requests: int) -> None:
        """Returns once the guest has made so many, and leaves it at work."""
        goal = self.read_console().requests + requests
        self.set_mode(mode)
        self.await_guest(lambda: self.read_console().requests >= goal)

    def rest(self) -> None:
        """Has the guest flush its disks and stop writing."""
        self.set_mode("f")
        idles = self.read_console().idles
        self.await_guest(lambda: self.read_console().idles > idles + 2)

    def await_guest(self, holds: Any) -> None:
        if not wait(holds, 90):
            raise Violation(f"the guest makes no progress on {self.host.name}, where it is {self.host.state(self.name)}")

    def await_writes(self, boots: int = 0) -> None:
        """An idle guest's lines count too."""
        self.await_guest(lambda: self.read_console().boots >= boots)
        goal = self.ledger.lines + 5
        self.await_guest(lambda: self.read_console().lines >= goal)

    def scan(self) -> None:
        """Has the guest read all of its disks, and judges what it finds."""
        scans = self.read_console().scans
        self.set_mode("s")
        self.await_guest(lambda: self.read_console().scans > scans)
        self.judge_scan()

    def judge_scan(self) -> None:
        self.monitor("pmemsave", val=TABLES, size=len(self.local) * TABLE_WORDS * 4, filename=f"{SHARED}/tables")
        self.ledger.judge_scan(Path(SHARED, "tables").read_bytes(), [str(disk) for disk in self.local])
        judge_requests(self.ledger.failed, was_disk_full=False)

    def start(self, host: VolumeHost) -> str:
        if not (refusal := super().start(host)):
            self.judge_scan()
        return refusal

    def stop(self) -> None:
        """Ends its QEMU in order, and checks the images."""
        self.tenant(f"destroy {self.name} --graceful")
        self.read_console()
        for disk in self.local:
            disk.check(self.host)

    def scan_after_restart(self) -> None:
        """The definition may open the images otherwise than the QEMU of a move did."""
        self.rest()
        self.stop()
        self.start_or_fail()

    def start_or_fail(self) -> None:
        if refusal := self.start(self.host):
            raise Violation(f"the guest cannot start from its definition: {refusal}")

    def start_as_restored(self) -> None:
        """Its disks could have been given a backup that is older than the other host's old ones."""
        self.start_or_fail()
        self.precious |= digests([path for disk in self.local for path in self.kept_elsewhere(disk) if "decant-old" in path.name])

    def check_backups(self, has_died: bool) -> None:
        """soak.py judges those."""

    def kept_elsewhere(self, disk: Disk) -> list[Path]:
        """The other host's old and partial files of a disk."""
        return sorted(self.other().path(IMAGES).glob(f"{disk.name}.*.decant-*"))

    def judge_precious(self) -> None:
        judge_bystanders(self.precious, digests([Path(path) for path in self.precious]))

    def leaks(self) -> list[str]:
        """What a move has left in the guest's QEMU. Two bitmaps a disk may stay for each of three seeds on other hosts."""
        found = [f"the job {job['id']}" for job in self.monitor("query-jobs")] + [f"the export {it['id']}" for it in self.monitor("query-block-exports")]
        for node in self.monitor("query-named-block-nodes", flat=True):
            bitmaps = [it["name"] for it in node.get("dirty-bitmaps", []) if it.get("name", "").startswith("decant")]
            kept = [it for it in bitmaps if it.startswith("decant-kept")]
            found += [f"the bitmap {it}" for it in bitmaps if it not in kept[:6]] + [f"the node {node['node-name']}"] * (node["drv"] in ("nbd", "mirror_top"))
        return found

    def stray_files(self) -> list[str]:
        """Partial copies on the guest's own host, and files on which it could start on the other."""
        found = [*self.host.path(IMAGES).glob(f"{self.name}-*.decant-partial-*")]
        found += [self.other().path(it.path) for it in self.local if not (it.is_volume or it.is_encrypted or self.may_have_arrived)]
        return [str(path) for path in found if path.exists()]

    def tenant(self, words: str) -> None:
        said, deadline = self.host.virsh(words, check=False), time.time() + 30
        # KS1: a copy ahead may be in the way of these two for a moment.
        while "error" in said and words.startswith(("backup-begin", "blockresize")) and time.time() < deadline:
            say(f"    KS1: {said[-150:]!r}")
            time.sleep(0.5)
            said = self.host.virsh(words, check=False)
        if "error" in said:
            raise Violation(f"`virsh {words}` has failed, with no move under way: {said}")

    def undergo(self, event: str) -> bool:
        """Says whether it has a disk to which that can happen."""
        name, rng = self.name, self.rng
        suits = {
            "resize": lambda it: it.is_resizable,
            "shrink and grow": lambda it: it.is_resizable,
            "another writer": lambda it: it.format == "raw",
            "copy the other base again": lambda it: it.base.startswith(IMAGES),
            "restore into a new file": lambda it: not it.is_volume,
            "write to the other volume": lambda it: it.kind == "a volume",
            "block copy": lambda it: it.kind in ("raw", "qcow2"),
            "write below the cache": lambda it: it.kind == "a volume" and "cache='none'" in it.driver,
            "checkpoint": lambda it: it.format == "qcow2",
            "backup": lambda it: not it.is_encrypted,
            "write to the seed": self.kept_elsewhere,
            "delete the seed": self.kept_elsewhere,
            "write to the other base": lambda it: it.base.startswith(IMAGES),
        }
        if not (disks := [it for it in self.local if suits.get(event, bool)(it)]):
            return False
        disk = rng.choice(disks)
        blocks = self.ledger.disks[disk.index]
        first, values = rng.randrange(100, len(blocks.values) - 256), [rng.getrandbits(29) | 1 << 30 for _ in range(256)]
        say(f"    {event}, of {disk.target}")
        match event:
            case "restart" | "offline write" | "write below the cache":
                self.stop()
                if event != "restart":
                    self.write_offline(disk, first, values, is_below=event != "offline write")
                self.start_as_restored()
            case "restore into a new file":
                self.stop()
                self.host.sh(f"cp --sparse=always {disk.path} {disk.path}.new && mv {disk.path}.new {disk.path} && sync -f {disk.path}")
                self.start_as_restored()
            case "shrink and grow":
                self.rest()
                for size in 8 << 20, disk.size:
                    self.tenant(f"blockresize {name} {disk.target} {size}B")
                blocks.change((8 << 20) // BLOCK, [0] * (len(blocks.values) - (8 << 20) // BLOCK))
                self.work("w", 30)
            case "write to the other volume":
                # It may stay in the page cache.
                self.other().sh(f"dd if=/dev/urandom of={disk.path} bs=4k count=3 seek={first}")
                self.has_foreign_volume = True
            case "snapshot and commit":
                self.snapshot(disk)
                self.commit(disk)
            case "another writer":
                self.write_beside_qemu(disk)
            case "copy the other base again":
                base = self.other().path(disk.base)
                # In place, as scp does.
                with open(base, "r+b", buffering=0) as file:
                    data = file.readall()
                    file.truncate(1 << 20)
                    time.sleep(1)
                    os.pwrite(file.fileno(), data, 0)
                self.other().sync()
            case "define from the live XML":
                self.define_as_it_runs()
            case "block copy" if FILTER in disk.driver and SUITE.startswith("bookworm"):
                self.lose_filter(disk)
            case "block copy":
                for path, gone in (f"{IMAGES}/{name}-copy", disk.path), (disk.path, f"{IMAGES}/{name}-copy"):
                    self.tenant(f"blockcopy {name} {disk.target} {path} --format {disk.format} --transient-job --pivot --wait")
                    self.host.sh(f"rm {gone}")
                    self.work("w", 50)
                self.redefine()
            case "resize":
                self.tenant(self.resize_command(disk))
                self.note_resize(disk)
            case "backup":
                self.tenant(self.backup_command(disk))
                self.work("w", 100)
                self.end_backup()
            case "checkpoint":
                others = [it.target for it in self.local if it is not disk]
                self.tenant(f"checkpoint-create-as {name} --diskspec {' --diskspec '.join([disk.target, *(f'{it},checkpoint=no' for it in others)])} now")
                self.work("w", 50)
                self.tenant(f"checkpoint-delete {name} now")
            case "redefine":
                self.tenant(f"undefine {name}")
                self.redefine()
            case "write to the seed":
                with self.other().between_passes():
                    path = self.kept_elsewhere(disk)[-1]
                    disk.write(self.other(), f"{IMAGES}/{path.name}", first, values)
                # Someone has a use for that old file.
                self.precious |= digests([path] * ("decant-old" in path.name))
            case "write to the other base":
                try:
                    disk.write(self.other(), disk.base, first, values)
                except RuntimeError as refusal:
                    # A host holds QEMU's locks on a base while a copy is made over it.
                    if "lock" not in str(refusal):
                        raise
                self.precious |= digests([self.other().path(disk.base)])
            case "delete the seed":
                for path in self.kept_elsewhere(disk):
                    path.unlink(missing_ok=True)
                    self.precious.pop(str(path), None)
        return True

    def lose_filter(self, disk: Disk) -> None:
        """After a block copy libvirt 9.0 no longer follows a disk that has a filter. Its guest must not move until it has been restarted."""
        copy = f"{IMAGES}/{self.name}-copy"
        self.tenant(f"blockcopy {self.name} {disk.target} {copy} --format {disk.format} --transient-job --pivot --wait")
        self.work("w", 50)
        dry_run = f"{DECANT} vm migrate {self.name} --to {self.other().name} --dry-run"
        if not wait(lambda: f"writes to `{copy}`" in sh(dry_run, check=False), 60):
            raise Violation(f"a disk that libvirt no longer follows is not refused: {sh(dry_run, check=False)[-300:]!r}")
        self.rest()
        self.stop()
        self.host.sh(f"mv {copy} {disk.path}")
        self.redefine()
        self.start_or_fail()

    def snapshot(self, disk: Disk) -> None:
        specs = [f"{it.target},{f'file={IMAGES}/{self.name}-top.qcow2' if it is disk else 'snapshot=no'}" for it in self.local]
        self.tenant(f"snapshot-create-as {self.name} --disk-only --no-metadata --atomic --diskspec {' --diskspec '.join(specs)}")
        self.work("w", 100)

    def commit(self, disk: Disk) -> None:
        self.tenant(f"blockcommit {self.name} {disk.target} --active --shallow --pivot --wait")
        self.host.sh(f"rm {IMAGES}/{self.name}-top.qcow2")
        self.redefine()

    def write_beside_qemu(self, disk: Disk) -> None:
        """As `virsh vol-upload` does, to a raw disk."""
        values = [self.rng.getrandbits(29) | 1 << 30 for _ in STRANGERS_BLOCKS]
        Path(W, "blocks").write_bytes(contents(values))
        self.host.sh(f"dd if={W}/blocks of={disk.path} bs={BLOCK} seek={STRANGERS_BLOCKS.start} conv=notrunc,fsync")
        self.ledger.disks[disk.index].values[STRANGERS_BLOCKS.start : STRANGERS_BLOCKS.stop] = values

    def define_as_it_runs(self) -> None:
        """The definition then lists each disk's base."""
        Path(SHARED, "live.xml").write_text(self.host.virsh(f"dumpxml {self.name}"))
        self.tenant(f"define {SHARED}/live.xml")
        self.host.sync()

    def keep_old_disks(self) -> None:
        """Only `host clean` may remove an old disk, and nothing may write to it."""
        self.other().sync()
        self.precious |= digests([path for disk in self.local for path in self.kept_elsewhere(disk) if "decant-old" in path.name and str(path) not in self.precious])

    def redefine(self) -> None:
        self.tenant(f"define {SHARED}/{self.name}.xml")
        self.host.sync()

    def write_offline(self, disk: Disk, first: int, values: list[int], is_below: bool) -> None:
        """Storage that changes below the page cache leaves that stale. A guest with `cache='none'` does not notice."""
        # The guest's last two lines are judged only after its next start, and may have written there.
        self.ledger.read("\nboot\n\n")
        self.ledger.unread, self.ledger.boots = "", self.ledger.boots - 1
        self.host.sync()
        if is_below:
            self.host.sh(f"cat {disk.path} >/dev/null")
            disk.write(self.host, str(self.host.below(disk.name)), first, values)
        else:
            disk.write(self.host, disk.path, first, values)
        blocks = self.ledger.disks[disk.index]
        blocks.change(first, values)
        blocks.unflushed.clear()

    def resize_command(self, disk: Disk) -> str:
        return f"blockresize {self.name} {disk.target} {(disk.size >> 20) + 2}M"

    def note_resize(self, disk: Disk) -> None:
        disk.size = (disk.size >> 20) + 2 << 20
        values = self.ledger.disks[disk.index].values
        values += [0] * (disk.size // BLOCK - len(values))

    def backup_command(self, disk: Disk) -> str:
        Path(SHARED, "backup.xml").write_text(f"""<domainbackup mode='pull'><server transport='unix' socket='{QEMU}/backup'/>
            <disks><disk name='{disk.target}' type='file'><scratch file='{QEMU}/scratch'/></disk></disks></domainbackup>""")
        return f"backup-begin {self.name} {SHARED}/backup.xml"

    def end_backup(self) -> None:
        self.host.virsh(f"domjobabort {self.name}", check=False)
        wait(lambda: "Backup" not in self.host.virsh(f"domjobinfo {self.name}", check=False), 60, "the backup to end")

    def remove(self, hosts: list[VolumeHost]) -> None:
        super().remove(hosts)
        for host in hosts:
            host.remove_volumes()
