"""A host: libvirtd and an agent, with /etc and /var on the disk that loses power, and a new /run and boot ID at each start."""

import ctypes
import os
import random
import socket
import threading
import time
import traceback
import uuid
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path

from domains import (
    CONSOLES,
    IMAGES,
    Domain,
    serve_state,
    start_all,
    take_in_lost,
    virsh,
)
from fleet import AGENT_PORT, NBD_PORT, STREAM_PORT, Fleet, Record, run
from stores import STATE, parse

NEW_MOUNTS, NEW_CGROUPS, NEW_NAME, NEW_PROCESSES = 0x20000, 0x2000000, 0x4000000, 0x20000000
REBOOT, HOLDS = Path("/run/reboot"), Path("/run/holds")
POINTS = ["SetUp", "Precopy", "BeforePause", *["BeforeCommit", "BeforeResume", "Postcopy", "BeforeConfirm"] * 2]
ENVIRONMENT = {"PATH": "/usr/local/bin:/usr/sbin:/usr/bin", "LC_ALL": "C"}


def unshare(flags: int) -> None:
    if ctypes.CDLL(None, use_errno=True).unshare(flags):
        raise OSError(ctypes.get_errno(), "unshare")


def install(fleet: Fleet, name: str, disk: Path) -> None:
    """Fills an empty disk."""
    nbd = f"{fleet.storage}:{NBD_PORT}"
    files = {
        "nsswitch.conf": "passwd: files\ngroup: files\nhosts: files\n",
        "passwd": "root:x:0:0::/:\nlibvirt-qemu:x:64055:64055::/:\n",
        "group": "root:x:0:\nlibvirt-qemu:x:64055:\n",
        "hosts": "127.0.0.1 localhost\n" + "".join(f"{address} {host}\n" for host, address in fleet.hosts.items()),
        "swtpm_setup.conf": "create_certs_tool = /usr/bin/swtpm_localca\ncreate_certs_tool_config = /etc/ca.conf\ncreate_certs_tool_options = /etc/ca.options\n",
        "ca.conf": "statedir = /var/ca\nsigningkey = /var/ca/key\nissuercert = /var/ca/cert\ncertserial = /var/ca/serial\n",
        "ca.options": "--platform-manufacturer x\n--platform-version x\n--platform-model x\n",
        "libvirt/libvirtd.conf": f"auth_unix_ro = 'none'\nauth_unix_rw = 'none'\nhost_uuid = '{uuid.uuid4()}'\n",
        "libvirt/qemu.conf": "security_driver = 'none'\nstdio_handler = 'file'\nremember_owner = 0\nnamespaces = []\n"
        "swtpm_user = 'libvirt-qemu'\nswtpm_group = 'libvirt-qemu'\n",
        "libvirt/hooks/qemu.d/decant": (fleet.kit / "libvirt-hook").read_text(),
        "libvirt/hooks/qemu.d/decant-chains": (fleet.kit / "libvirt-chains-hook").read_text(),
        "decant/nothing": "#!/bin/sh\n",
        "decant/reboot": f"#!/bin/sh\ntouch {REBOOT}\n",
        "decant/agent.toml": f"""name = '{name}'
listen = '{fleet.hosts[name]}:{AGENT_PORT}'
stream_port = {STREAM_PORT}
capacity_mib = 2048
certs = '/etc/decant/{name}'
memory_dir = '/run/decant/memory'
state_dir = '/run/decant/state'
[vmm.libvirt]
inject = true
local_directories = ['{IMAGES}']
storage_servers = ['{nbd}']
vouched_servers = ['unique:{nbd}']
seed_min_mib = 1
trust_peers = {str(fleet.has_stream).lower()}
[steps]
install = ['/etc/decant/nothing']
reboot = ['/etc/decant/reboot']
confirm = ['/etc/decant/nothing']
""",
    }
    for path, text in files.items():
        file = disk / "etc" / path
        file.parent.mkdir(parents=True, exist_ok=True)
        file.write_text(text)
        file.chmod(0o755 if text.startswith("#!") else 0o644)
    script = f"""cd {disk}; mkdir -p .{IMAGES} .{CONSOLES} var/lib/libvirt/qemu/ram var/lib/decant-agent; mkdir -m 777 var/ca; ln -s /run var/run
        cp -r {fleet.kit}/certs/hosts/{name} etc/decant; install -m 644 {fleet.kit}/guest .{IMAGES}; touch installed; sync -f ."""
    run("sh", "-ec", script)


def mount(fleet: Fleet, name: str, disk: Path, record: Record) -> None:
    """Afterwards the kit and the record are in /srv."""
    script = f"""mount -n --make-rprivate /; mount -nt proc proc /proc; mount -nt tmpfs -o mode=755 srv /srv; cd /srv
        mkdir -p kit disk record added/share/seabios added/local/bin {record.directory}/consoles
        mount -n --rbind {fleet.kit} kit; mount -n --bind {disk} disk; mount -n --bind {record.directory} record
        truncate -s 256K added/share/seabios/blank.fd; ln -s /srv/kit/decant added/local/bin
        echo {uuid.uuid4()} >boot_id; mount -n --bind boot_id /proc/sys/kernel/random/boot_id
        [ ! -e /dev/kvm ] || {{ mknod -m 666 kvm c 10 232; mount -n --bind kvm /dev/kvm; }}
        mount -nt overlay debian -o lowerdir=added:kit/debian/usr:/usr /usr
        mount -n --bind disk/etc /etc; mount -n --bind disk/var /var; mount -n --bind record/consoles {CONSOLES}
        mount -nt tmpfs -o mode=755 run /run; mkdir -p /run/lock /run/decant/memory {HOLDS}
        mount -nt tmpfs -o huge=always,mode=700,size=4G memory /run/decant/memory
        mount -nt tmpfs -o huge=always,mode=755,size=4G ram /var/lib/libvirt/qemu/ram
        umount -nl /sys; mount -nt sysfs sys /sys"""
    run("sh", "-ec", script)
    socket.sethostname(name)
    os.chdir("/")


def hold_moves(domain: str, record: Record) -> None:
    """Has a debug build's moves linger at one point after another, so that a cut at a random moment finds some there."""
    while True:
        point = random.choice(POINTS)
        hold, reached = HOLDS / f"{domain}.{point}", HOLDS / f"{domain}.{point}.reached"
        reached.unlink(missing_ok=True)
        hold.touch()
        end = time.time() + 15
        while not reached.exists() and time.time() < end:
            time.sleep(0.02)
        if reached.exists():
            record.add("held", vm=domain, point=point)
            time.sleep(random.uniform(2, 6))
            record.add("released", vm=domain, point=point)
        hold.unlink()


def watch_console(domain: Domain, record: Record, size_at_boot: int) -> None:
    """Notes when the console had how many bytes. Neither QEMU nor swtpm syncs what a guest writes to its flash or TPM, so this does."""
    noted = 0
    while True:
        time.sleep(0.2)
        if not domain.console.exists() or (status := domain.console.stat()).st_size == noted:
            continue
        record.add("printed", vm=domain.name, size=status.st_size, at=round(status.st_mtime, 3))
        with open(domain.console, "rb") as console:
            # What an earlier boot has left unsynced is gone.
            start = console.seek(max(noted - 64, size_at_boot))
            written = [line for line in parse(console.read(status.st_size - start)) if line.store in STATE]
        noted = status.st_size
        if written and not run("sync", *domain.state, domain.state[1].parent, check=False).code:
            record.add("synced", vm=domain.name, boot=written[-1].boot, value=written[-1].value)


def run_boot(fleet: Fleet, name: str, record: Record, has_holds: bool) -> None:
    """Returns when the reboot step has run."""

    def in_background(name: str, work: Callable[..., object], *arguments: object) -> None:
        def guarded() -> None:
            try:
                work(*arguments)
            finally:
                record.add("died", what=name)

        threading.Thread(target=guarded, daemon=True).start()

    def daemon(part: str, *command: str) -> None:
        settings = {"DECANT_HOLDS": str(HOLDS), "DECANT_TERM_FILE": "/var/lib/decant-agent/term", "DECANT_AUDIT_SPOOL": "/var/lib/decant-agent/audit"}
        record.spawn(part, *command, env=ENVIRONMENT | settings).wait()

    def bring_up() -> None:
        in_background("libvirtd", daemon, "libvirtd", "libvirtd")
        while virsh("capabilities", check=False).code:
            time.sleep(0.2)
        if not Path("/var/populated").exists():
            Path("/var/populated").touch()
            for domain in fleet.domains[list(fleet.hosts).index(name) :: len(fleet.hosts)]:
                Domain(fleet, domain).create()
        in_background("the starter", start_all, fleet, record)
        # A domain that must not start has to be kept from it with no agent too.
        time.sleep(random.choice([0, 3]))
        in_background("the taker-in", take_in_lost, fleet, name, record)
        daemon("agent", "decant", "agent", "--config", "/etc/decant/agent.toml")

    record.add("boot", host=name, domains=fleet.domains)
    in_background("the server of state", serve_state, fleet, fleet.hosts[name])
    for domain in (Domain(fleet, it) for it in fleet.domains):
        in_background("a console's watcher", watch_console, domain, record, domain.console.stat().st_size if domain.console.exists() else 0)
        if has_holds:
            in_background("a holder of moves", hold_moves, domain.name, record)
    in_background("the agent", bring_up)
    while not REBOOT.exists():
        record.add("alive")
        time.sleep(0.2)
    # A real reboot, too, leaves its step the time to end.
    time.sleep(1)
    record.add("reboot")


def exit_with(work: Callable[[], int]) -> int:
    """Runs that in a child, reaps any other, and gives its exit code."""
    if not (child := os.fork()):
        try:
            os._exit(work())
        finally:
            traceback.print_exc()
            os._exit(2)
    while (ended := os.wait())[0] != child:
        pass
    return os.waitstatus_to_exitcode(ended[1]) & 255


def host(fleet: Fleet, name: str, disk: Path, record: Record, has_holds: bool) -> None:
    """Boots again after each reboot step. A boot has its own processes, which all end with the first."""

    def main() -> int:
        mount(fleet, name, disk, record)
        os.environ.clear()
        os.environ.update(ENVIRONMENT)
        run_boot(replace(fleet, kit=Path("/srv/kit")), name, Record(Path("/srv/record")), has_holds)
        return 0

    def boot() -> int:
        # The host sees the cgroup that it was started in as the root, so none of its processes leaves that.
        unshare(NEW_MOUNTS | NEW_CGROUPS | NEW_NAME | NEW_PROCESSES)
        return exit_with(lambda: exit_with(main))

    os.umask(0o022)
    if not (disk / "installed").exists():
        install(fleet, name, disk)
    while exit_with(boot) == 0:
        time.sleep(3)
    record.add("died", what="the host")
