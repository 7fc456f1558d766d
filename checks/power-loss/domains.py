"""The domains, and what a host does to have them run: it makes them, starts any that it can, and takes in those that were lost on their way to it."""

import base64
import json
import time
import urllib.request
import uuid
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from fleet import DISK_SIZE, NBD_PORT, STATE_PORT, Answer, Fleet, Record, run
from stores import parse

IMAGES, CONSOLES = Path("/var/lib/libvirt/images"), Path("/var/log/libvirt/qemu")
# A domain whose name begins so has QEMU ignore its flushes. The judge must find that it loses writes.
PLANTED = "unsafe"
# For so long a dead domain is left to the hosts that have its definition.
PATIENCE_S = 12


def virsh(*words: object, check: bool = True) -> Answer:
    return run("virsh", "--quiet", *words, check=check, timeout=90)


class Domain:
    def __init__(self, fleet: Fleet, name: str) -> None:
        self.fleet, self.name, self.number = fleet, name, fleet.domains.index(name)
        self.uuid = uuid.uuid5(uuid.NAMESPACE_OID, name)
        self.formats = {"vda": ["qcow2", "raw"][self.number % 2], "vdc": ["qcow2", "qcow2", "raw"][self.number % 3]}
        self.disks = {disk: IMAGES / f"{name}-{disk}.{kind}" for disk, kind in self.formats.items()}
        self.state = [Path(f"/var/lib/libvirt/qemu/nvram/{name}_VARS.fd"), Path(f"/var/lib/libvirt/swtpm/{self.uuid}/tpm2/tpm2-00.permall")]
        self.console = CONSOLES / f"{name}.console"

    def xml(self) -> str:
        # With the host's page cache, a write that nobody flushes is lost in a cut.
        cache = "unsafe" if self.name.startswith(PLANTED) else "writeback"
        sources = {disk: f"type='file'><driver type='{self.formats[disk]}' cache='{cache}'/><source file='{path}'/>" for disk, path in self.disks.items()}
        sources["vdb"] = f"""type='network'><driver type='raw' cache='none'/>
            <source protocol='nbd' name='{self.name}'><host name='{self.fleet.storage}' port='{NBD_PORT}'/></source>"""
        disks = "".join(
            f"<disk {source}<target dev='{disk}' bus='virtio'/><address type='pci' bus='0' slot='{slot}'/></disk>"
            for slot, (disk, source) in enumerate(sorted(sources.items()), 16)
        )
        by_stream = "<metadata><decant:engine xmlns:decant='urn:decant:engine'>libvirt</decant:engine></metadata>" * (self.fleet.has_stream and self.number % 3 == 2)
        # SeaBIOS boots far sooner than OVMF, and libvirt and QEMU keep the flash below it just as they keep UEFI variables.
        return f"""<domain type='qemu'><name>{self.name}</name><uuid>{self.uuid}</uuid>
            <memory unit='MiB'>64</memory>{by_stream}<features><acpi/></features>
            <os><type arch='x86_64' machine='pc-q35-10.0'>hvm</type><kernel>{IMAGES}/guest</kernel>
            <loader readonly='yes' type='pflash'>/usr/share/seabios/bios-256k.bin</loader><nvram template='/usr/share/seabios/blank.fd'>{self.state[0]}</nvram></os>
            <devices>{disks}<tpm model='tpm-tis'><backend type='emulator' version='2.0'/></tpm><controller type='usb' model='none'/><memballoon model='none'/>
            <serial type='pty'><log file='{self.console}' append='on'/></serial></devices></domain>"""

    def define(self) -> None:
        Path("/run/domain.xml").write_text(self.xml())
        virsh("define", "/run/domain.xml")
        virsh("autostart", self.name)
        run("sync", "--file-system", "/etc")

    def create(self) -> None:
        for disk, path in self.disks.items():
            run("qemu-img", "create", "-f", self.formats[disk], path, DISK_SIZE)
        self.define()

    def last_write(self) -> int:
        """The value of the last write that the guest made on this host."""
        return max((line.value for line in parse(self.console.read_bytes())), default=0) if self.console.exists() else 0

    def kept_state(self) -> list[str]:
        """Its variables and its TPM's state, under their own names or as the agent has set them aside."""
        variables, tpm = self.state
        kinds = [[*variables.parent.glob(f"{variables.name}*")], [*tpm.parent.glob(f"{tpm.name}*"), *tpm.parents[2].glob(f"{self.uuid}-{tpm.name}*")]]
        newest = [max(paths, key=lambda path: path.stat().st_ctime) for paths in kinds]
        return [base64.b64encode(it.read_bytes()).decode() for it in newest]

    def take_in(self, source: str) -> str:
        """Follows docs/lost-guests.md for a destination that has lost power, and has a guest's disks and no definition. Says whose state it used."""
        with urllib.request.urlopen(f"http://{self.fleet.hosts[source]}:{STATE_PORT}/{self.name}", timeout=10) as answer:
            kept = json.load(answer)
        has_own = self.last_write() > kept["last_write"]
        if not has_own:
            for path, content in zip(self.state, kept["state"], strict=True):
                path.parent.mkdir(parents=True, exist_ok=True)
                path.write_bytes(base64.b64decode(content))
                run("chown", "libvirt-qemu:", path, path.parent)
        self.define()
        return "its own" if has_own else "the source's"


def serve_state(fleet: Fleet, address: str) -> None:
    """Lets the other hosts read the variables and the TPM state that this one has of a domain."""

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            domain = Domain(fleet, self.path.lstrip("/"))
            body = json.dumps({"last_write": domain.last_write(), "state": domain.kept_state()})
            self.send_response(200)
            self.end_headers()
            self.wfile.write(body.encode())

    ThreadingHTTPServer((address, STATE_PORT), Handler).serve_forever()


def start_all(fleet: Fleet, record: Record) -> None:
    """Tries to start every domain that is defined here and shut off, whether or not it runs elsewhere. Only decant stands in the way."""
    last_said: dict[str, str] = {}
    while True:
        for name in set(virsh("list", "--inactive", "--name", check=False).out.split()) & set(fleet.domains):
            answer = virsh("start", name, check=False)
            cause = answer.err.rpartition(":")[2]
            if not answer.code or last_said.get(name) != cause:
                record.add("start", vm=name, code=answer.code, said=answer.err)
            last_said[name] = cause
        time.sleep(1)


def take_in_lost(fleet: Fleet, host: str, record: Record) -> None:
    last_alive = dict.fromkeys(fleet.domains, time.time())
    while True:
        time.sleep(2)
        listed = fleet.decant("vm list").json()
        alive = fleet.domains if listed is None else [it["spec"]["name"] for it in listed if it["state"] != "failed"]
        last_alive |= dict.fromkeys(alive, time.time())
        for name in fleet.domains:
            domain = Domain(fleet, name)
            if time.time() - last_alive[name] < PATIENCE_S or not domain.disks["vda"].exists() or not virsh("domuuid", name, check=False).code:
                continue
            move = fleet.decant(f"migration show {name}").json()
            if move and move["destination"] == host and move["failure"] and move["failure"]["vm_outcome"] != "stayed":
                try:
                    record.add("taken in", vm=name, state=domain.take_in(move["source"]))
                except (OSError, RuntimeError) as error:
                    record.add("not taken in", vm=name, said=str(error))
