#!/usr/bin/env -S python3 -B
"""admission.py CASE: what a destination refuses, it refuses whether or not the call allows postcopy.

  saved    b has an old managed save image of the domain
  log      another domain on b has the console's log
  uefi     the domain has UEFI variables. Its caller's XML leaves their path to libvirt
  agent    b's agent is down
  doorbell the domain has a disk with an I/O thread, which decant could not wake. An ivshmem doorbell stands in for a VFIO device
  stale    a call fails at Prepare. The disk then gets a new file, and the next call must move it
  device   the caller has a device copied that both hosts share
  header   b has a file at the copy's place, whose header names another disk. With 1, the whole copy's call allows postcopy
  blank    nothing is in the way of a copy into an empty overlay"""

import os
import re
import socket
import struct
import sys
import threading
from pathlib import Path

from rig import (
    CALL,
    Host,
    W,
    hang_up,
    main,
    say,
    sh,
    wait,
)

PREPARE = 303
MANNERS = ["--p2p", "--p2p --postcopy"]


def define(host, old, new, vm="web"):
    """Defines the domain, with the pattern `old` replaced in its XML."""
    host.define(vm, mib=32)
    path = Path(f"{W}/shared/{vm}.xml")
    path.write_text(re.sub(old, new, path.read_text()))
    host.virsh(f"define {path}")


def migrate(a, manner):
    said = a.virsh(f"migrate --live {manner} web qemu+tcp://b/system", proxied=True, check=False)
    say(f"`{manner}`: {said or 'success'}")
    return said


def refusals(a, b, manners, words, more=""):
    """What is wrong, unless each call is refused with those words."""
    for manner in manners:
        if words not in migrate(a, f"{manner} {more}") or not a.state().startswith("running"):
            return [f"`{manner}` was not refused with `{words}`"]
        wait(lambda: not b.state().startswith("paused"), 30, "b's copy to end")
    return []


def saved(a, b):
    b.define(mib=32), b.virsh("'start web; managedsave web'")
    a.boot_guest(mib=32)
    return refusals(a, b, MANNERS, "managed save")


def log(a, b):
    path = "/var/lib/libvirt/qemu/console"
    for host, vm in (a, "web"), (b, "db"):
        define(host, "<memballoon", f"<serial type='file'><source path='{path}'/></serial><memballoon", vm)
    b.sh(f"echo history >{path}; chmod 666 {path}"), a.virsh("start web")
    wrong = refusals(a, b, MANNERS, "belongs to `db`")
    return wrong + ["db has lost its log"] * (b.sh(f"cat {path}") != "history")


def uefi(a, b):
    path = "/var/lib/libvirt/qemu/nvram/web_VARS.fd"
    # OVMF resets a guest of this size after some seconds, which would end it.
    firmware = "<loader readonly='yes' type='pflash'>/usr/share/seabios/bios-256k.bin</loader><nvram template='/usr/share/OVMF/OVMF_VARS_4M.fd'>{}</nvram>"
    define(b, "(?=<kernel>)", firmware.format(path), "db"), define(a, "(?=<kernel>)", firmware.format(""))
    a.start_guest(mib=32, hot_mib=16, writes_a_second=4000), b.virsh("'start db; destroy db'")
    b.sh(f"echo db-keys | dd of={path} bs=1k seek=200 conv=notrunc")
    xml = f"--xml {W}/shared/web.xml"
    wrong = refusals(a, b, MANNERS, "belongs to `db`", xml)
    if wrong or b"db-keys" not in Path(b.dir + path).read_bytes():
        return wrong or ["db has lost its variables"]
    b.virsh("undefine db --nvram")
    a.virsh("metadata web --live urn:decant:engine --key decant --set '<engine>libvirt</engine>'")
    # No precopy ends within this limit, so only the call for postcopy can end it.
    a.virsh("migrate-setmaxdowntime web 1")
    said = migrate(a, "--p2p --postcopy --bandwidth 1 --timeout 5 --timeout-postcopy")
    return ["a call that allows postcopy does not move it"] * bool(said or not a.has_served_by("stream"))


def agent(a, b):
    define(a, "<disk.*</disk>", ""), a.virsh("start web"), b.kill("agent")
    return refusals(a, b, MANNERS, "needs a running agent")


def device(a, b):
    lun = Path(f"{W}/shared/lun")
    lun.write_bytes(before := os.urandom(4 << 20))
    loop = sh(f"losetup --find --show {lun}")
    with open(loop, "rb") as held:  # The device goes with its last user.
        sh(f"losetup -d {loop}")
        for host in a, b:
            host.sh(f"mknod -m 666 /var/lun b $(stat -c '0x%t 0x%T' {loop})")
        define(a, "disk type='file'(.*)file='[^']*'", r"disk type='block'\1dev='/var/lun'"), a.virsh("start web")
        wrong = refusals(a, b, MANNERS, "which a copy would erase", "--copy-storage-all --migrate-disks-detect-zeroes vda")
        return wrong + ["the disk is erased"] * (held.read() != before)


def header(a, b):
    a.sh(f"truncate -s 16M {W}/shared/base; qemu-img create -qf qcow2 -F raw -b {W}/shared/base /var/web; chmod 666 /var/web {W}/shared/base")
    b.sh("truncate -s 16M /var/db; qemu-img create -qf qcow2 -F raw -b /var/db /var/web; chmod 666 /var/db /var/web")
    define(a, "type='raw'/><source file='[^']*'", "type='qcow2'/><source file='/var/web'"), a.virsh("start web")
    if bugs := refusals(a, b, MANNERS, "/var/db", "--copy-storage-inc"):
        return bugs
    # A whole copy needs no backing file, so a file that has none takes that one's place.
    assert not migrate(a, f"{MANNERS[int(sys.argv[2]) if sys.argv[2:] else 0]} --copy-storage-all")
    return ["the whole copy lies on another disk"] * ("backing file" in b.sh("qemu-img info -U /var/web"))


def blank(a, b):
    for host in a, b:
        host.sh("truncate -s 16M /var/base; qemu-img create -qf qcow2 -F raw -b /var/base /var/web; chmod 666 /var/base /var/web")
    define(a, "type='raw'/><source file='[^']*'", "type='qcow2'/><source file='/var/web'"), a.virsh("start web")
    return ["the disk cannot be copied"] * bool(migrate(a, "--p2p --copy-storage-inc"))


def doorbell(a, b):
    server, memory, clients = socket.create_server(f"{W}/shared/bell", family=socket.AF_UNIX), os.memfd_create("bell"), []
    os.ftruncate(memory, 1 << 20), os.chmod(f"{W}/shared/bell", 0o777)

    def greet():
        """Sends each QEMU the protocol's version, its ID, and the shared memory."""
        while client := server.accept()[0]:
            clients.append(client), client.sendall(struct.pack("qq", 0, 0)), socket.send_fds(client, [struct.pack("q", -1)], [memory])

    threading.Thread(target=greet, daemon=True).start()
    bell = f"<shmem name='bell' role='master'><model type='ivshmem-doorbell'/><server path='{W}/shared/bell'/></shmem>"
    define(a, "<devices>(.*)type='raw'", rf"<iothreads>1</iothreads><devices>{bell}\1type='raw' iothread='1'"), a.virsh("start web")
    return refusals(a, b, MANNERS, "cannot wake that disk")


def stale(a, b):
    a.boot_guest(mib=32)
    is_failing = True
    b.kill("agent")
    b.relay(lambda it, send, ends: hang_up(*ends) if is_failing and (it.procedure, it.kind) == (PREPARE, CALL) else send())
    b.start("agent")
    assert migrate(a, "--p2p"), "the first call has not failed"
    is_failing = False
    a.virsh("snapshot-create-as web --disk-only --no-metadata")
    return ["the first call's proof has judged the second"] * bool(migrate(a, "--p2p"))


def test():
    case = {it.__name__: it for it in (saved, log, uefi, agent, device, header, blank, doorbell, stale)}[sys.argv[1]]
    a, b = Host("a"), Host("b")
    a.allow_postcopy(), b.allow_postcopy()
    return case(a, b)


main(test)
