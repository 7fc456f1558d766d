#!/usr/bin/env -S python3 -B
"""stock.py CASE: the controls of docs/promises.md for calls that the proxy passes on. No agent or proxy runs.

Each passes if stock libvirt does the harm by itself. Should it ever stop, the case is decant's to fix."""

import os
import sys
from pathlib import Path

import rig
from rig import FINISH, NOVA, POSTCOPY, RELAY, REPLY, Host, Nova, W, hang_up, sh, wait

MIGRATE = "migrate --live --p2p web qemu+tcp://b/system"


def edit(host, old, new, vm="web"):
    """Defines the domain, with `old` replaced in its XML."""
    host.define(vm, mib=32)
    path = Path(f"{W}/shared/{vm}.xml")
    path.write_text(path.read_text().replace(old, new))
    host.virsh(f"define {path}")


def opened(host):
    directory = f"/proc/{host.qemu()}/fd"
    return {os.stat(f"{directory}/{it}")[1:3] for it in os.listdir(directory)}


def lost_reply(a, b):
    """A caller that is not peer to peer hears of a failure, though the guest has moved."""
    b.relay_peers(lambda it, send, ends: hang_up(*ends) if (it.procedure, it.kind) == (FINISH, REPLY) else send())
    a.boot_guest(mib=32)
    said = a.virsh(f"migrate --live --migrateuri tcp://b web qemu+tcp://{RELAY}/system", check=False)
    return "error" in said and b.state().startswith("running")


def wrong_host(a, b):
    """One process dies, the source's libvirtd, and Nova records the source of a guest that has moved."""
    a.allow_postcopy(), b.allow_postcopy(), a.slow(20)
    a.boot_guest(mib=64)
    nova = Nova(a.connect(proxied=False).domain(), "b", NOVA | POSTCOPY)
    nova.await_postcopy(b)
    a.kill("libvirtd"), a.start("libvirtd"), a.slow(None)
    wait(lambda: nova.record and b.state() == "running (migrated)", 60, "the guest to arrive")
    return nova.record.startswith("error")


def tpm(a, b):
    """The destination's libvirtd restarts in precopy, and deletes the state of the running guest's TPM."""
    sh(f"mkdir -m 777 {W}/shared/tpm; echo keys >{W}/shared/tpm/state")
    a.boot_guest(mib=64)
    Nova(a.connect(proxied=False).domain(), "b", bandwidth=1).await_precopy()
    b.kill("libvirtd")
    # The hosts have no swtpm, so the device goes into what libvirtd has saved of the domain.
    source = f"<source type='dir' path='{W}/shared/tpm'/>"
    device = f"<tpm model='tpm-crb'><backend type='emulator' version='2.0'>{source}</backend></tpm>"
    status = Path(f"{b.dir}/run/libvirt/qemu/web.xml")
    status.write_text(status.read_text().replace("</devices>", f"{device}</devices>"))
    b.start("libvirtd")
    wait(lambda: b.state() == "undefined" and a.state().startswith("running"), 60, "the move to fail")
    return not os.path.exists(f"{W}/shared/tpm/state")


def nvram(a, b):
    """A move overwrites the UEFI variables of another domain on the destination."""
    path = "/var/lib/libvirt/qemu/nvram/db_VARS.fd"
    kernel = f"<kernel>{W}/shared/metal.elf</kernel>"
    firmware = "<loader readonly='yes' type='pflash'>/usr/share/OVMF/OVMF_CODE_4M.fd</loader>"
    firmware += f"<nvram template='/usr/share/OVMF/OVMF_VARS_4M.fd'>{path}</nvram>"
    edit(a, kernel, firmware), edit(b, kernel, firmware, "db")
    a.virsh("start web"), b.virsh("'start db; destroy db'")
    b.sh(f"echo db-keys | dd of={path} bs=1k seek=200 conv=notrunc")
    a.virsh(MIGRATE)
    return wait(lambda: b"db-keys" not in Path(b.dir + path).read_bytes(), 30)


def other_file(a, b):
    """The guest moves onto whatever the destination has at its disk's path by then."""
    a.boot_guest(mib=32)
    sh(f"cp -a {W}/shared/web.raw {W}/shared/other.raw")
    b.sh(f"mount -n --bind {W}/shared/other.raw {W}/shared/web.raw")
    a.virsh(MIGRATE)
    return os.stat(f"{W}/shared/other.raw")[1:3] in opened(b)


def header(a, b):
    """A disk is copied into a file whose header names another domain's disk, which becomes its backing file."""
    a.sh("qemu-img create -qf qcow2 /var/web 16M; chmod 666 /var/web")
    b.sh("truncate -s 16M /var/db; qemu-img create -qf qcow2 -F raw -b /var/db /var/web; chmod 666 /var/db /var/web")
    edit(a, f"type='raw'/><source file='{W}/shared/web.raw'", "type='qcow2'/><source file='/var/web'")
    a.virsh("start web")
    a.virsh(f"{MIGRATE} --copy-storage-all")
    return os.stat(f"{b.dir}/var/db")[1:3] in opened(b)


def own_copy(a, b):
    """A copy of a device that both hosts share erases it."""
    lun = f"{W}/shared/lun"
    sh(f"head -c 4M /dev/urandom >{lun}")
    before = Path(lun).read_bytes()
    device = sh(f"losetup --find --show {lun}")
    with open(device, "rb") as held:  # The device goes with its last user.
        sh(f"losetup -d {device}")
        for host in a, b:
            host.sh(f"mknod -m 666 /var/lun b $(stat -c '0x%t 0x%T' {device})")
        a.define("web", mib=32)
        path = Path(f"{W}/shared/web.xml")
        path.write_text(path.read_text().replace("disk type='file'", "disk type='block'").replace(f"file='{W}/shared/web.raw'", "dev='/var/lun'"))
        a.virsh(f"create {path}")
        a.virsh(f"{MIGRATE} --copy-storage-all --migrate-disks-detect-zeroes vda")
        return held.read() != before


def test():
    case = {it.__name__: it for it in (lost_reply, wrong_host, tpm, nvram, other_file, header, own_copy)}[sys.argv[1]]
    is_harmed = case(*(Host(it, agent=False, proxy=False) for it in "ab"))
    return [] if is_harmed else [f"stock libvirt does not do this: {case.__doc__}"]


rig.main(test)
