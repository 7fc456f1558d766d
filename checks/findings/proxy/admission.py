#!/usr/bin/env -S python3 -B
"""admission.py CASE: what a destination refuses, it refuses for every way in which the proxy serves a call.

  saved    b has an old managed save image of the domain
  log      another domain on b has the console's log
  uefi     the domain has UEFI variables, which only decant's own move keeps. Its caller's XML leaves their path to libvirt
  agent    b's agent is down
  doorbell the domain has a disk with an I/O thread, which decant could not wake. An ivshmem doorbell stands in for a VFIO device
  stale    a call that was admitted fails before Prepare. The disk then gets a new file, and the next call must move it
  device   the caller has a device copied that both hosts share
  header   b has a file at the copy's place, whose header names another disk. With 0 or 1, decant makes the whole copy
  mount    another file is mounted over the disk, just before Prepare or in precopy
  late     the same while b's agent stands still, just before Prepare or Finish
  blank    nothing is in the way of a copy into an empty overlay, which the waiting QEMU has open"""

import os
import re
import signal
import socket
import struct
import sys
import threading
from pathlib import Path

from rig import (
    CALL,
    FINISH,
    PASSED_ON,
    RELAY,
    Host,
    Mailbox,
    W,
    hang_up,
    main,
    say,
    sh,
    wait,
)

PREPARE = 303
OWN, FOR_LIBVIRT = ["--p2p", "--p2p --postcopy"], [f"--p2p {PASSED_ON}", ""]


def define(host, old, new, vm="web"):
    """Defines the domain, with the pattern `old` replaced in its XML."""
    host.define(vm, mib=32)
    path = Path(f"{W}/shared/{vm}.xml")
    path.write_text(re.sub(old, new, path.read_text()))
    host.virsh(f"define {path}")


def migrate(a, manner, to="b"):
    said = a.virsh(f"migrate --live {manner} web qemu+tcp://{to}/system", proxied=True, check=False)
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
    return refusals(a, b, OWN + FOR_LIBVIRT, "managed save")


def log(a, b):
    path = "/var/lib/libvirt/qemu/console"
    for host, vm in (a, "web"), (b, "db"):
        define(host, "<memballoon", f"<serial type='file'><source path='{path}'/></serial><memballoon", vm)
    b.sh(f"echo history >{path}; chmod 666 {path}"), a.virsh("start web")
    wrong = refusals(a, b, OWN + FOR_LIBVIRT, "belongs to `db`")
    return wrong + ["db has lost its log"] * (b.sh(f"cat {path}") != "history")


def uefi(a, b):
    path = "/var/lib/libvirt/qemu/nvram/web_VARS.fd"
    firmware = "<loader readonly='yes' type='pflash'>/usr/share/OVMF/OVMF_CODE_4M.fd</loader><nvram template='/usr/share/OVMF/OVMF_VARS_4M.fd'>{}</nvram>"
    define(b, "<kernel>.*</kernel>", firmware.format(path), "db"), define(a, "<kernel>.*</kernel>", firmware.format(""))
    a.virsh("start web"), b.virsh("'start db; destroy db'")
    b.sh(f"echo db-keys | dd of={path} bs=1k seek=200 conv=notrunc")
    xml = f"--xml {W}/shared/web.xml"
    wrong = refusals(a, b, OWN, "belongs to `db`", xml) or refusals(a, b, FOR_LIBVIRT, "could lose its UEFI variables", xml)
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
    return refusals(a, b, OWN + FOR_LIBVIRT, "needs a running agent")


def device(a, b):
    lun = Path(f"{W}/shared/lun")
    lun.write_bytes(before := os.urandom(4 << 20))
    loop = sh(f"losetup --find --show {lun}")
    with open(loop, "rb") as held:  # The device goes with its last user.
        sh(f"losetup -d {loop}")
        for host in a, b:
            host.sh(f"mknod -m 666 /var/lun b $(stat -c '0x%t 0x%T' {loop})")
        define(a, "disk type='file'(.*)file='[^']*'", r"disk type='block'\1dev='/var/lun'"), a.virsh("start web")
        wrong = refusals(a, b, OWN + FOR_LIBVIRT, "which a copy would erase", "--copy-storage-all --migrate-disks-detect-zeroes vda")
        return wrong + ["the disk is erased"] * (held.read() != before)


def header(a, b):
    a.sh(f"truncate -s 16M {W}/shared/base; qemu-img create -qf qcow2 -F raw -b {W}/shared/base /var/web; chmod 666 /var/web {W}/shared/base")
    b.sh("truncate -s 16M /var/db; qemu-img create -qf qcow2 -F raw -b /var/db /var/web; chmod 666 /var/db /var/web")
    define(a, "type='raw'/><source file='[^']*'", "type='qcow2'/><source file='/var/web'"), a.virsh("start web")
    if bugs := refusals(a, b, OWN + FOR_LIBVIRT[:1], "/var/db", "--copy-storage-inc") or refusals(a, b, [""], "lies on a backing file", "--copy-storage-all"):
        return bugs
    # A whole copy needs no backing file, so a file that has none takes that one's place.
    assert not migrate(a, f"{(OWN + FOR_LIBVIRT)[int(sys.argv[2]) if sys.argv[2:] else 2]} --copy-storage-all")
    return ["the whole copy lies on another disk"] * ("backing file" in b.sh("qemu-img info -U /var/web"))


def mount(a, b):
    disk = f"{W}/shared/web.raw"
    a.boot_guest(mib=64), sh(f"cp -a {disk} {W}/shared/other.raw")

    def change():
        b.sh(f"mount -n --bind {W}/shared/other.raw {disk}")

    def change_in_precopy():
        wait(lambda: '"active"' in a.virsh("qemu-monitor-command web query-migrate"), 60) and change()

    b.relay_peers(lambda it, send, _: ((it.procedure, it.kind) == (PREPARE, CALL) and change(), send()))
    for manner, to in (FOR_LIBVIRT[0], RELAY), (FOR_LIBVIRT[0], "b"), ("", "b"):
        to == "b" and threading.Thread(target=change_in_precopy, daemon=True).start()
        if not migrate(a, f"{manner} --bandwidth 2 --migrateuri tcp://b", to):
            return ["the guest has moved onto another file"]
        wait(lambda: b.state() == "undefined", 30, "b's copy to end")
        b.sh(f"umount -nl {disk}")
    return ["the guest has wrong pages"] * Mailbox(a).wrong_pages()


def late(a, b):
    disk, other = f"{W}/shared/web.raw", f"{W}/shared/other.raw"
    sh(f"qemu-img create -qf qcow2 {disk} 16M; chmod 666 {disk}; cp -a {disk} {other}")
    define(a, "type='raw'", "type='qcow2'")
    moment = None
    sh(f"install -D packaging/libvirt-hook {b.dir}/etc/libvirt/hooks/qemu.d/decant"), b.signal("libvirtd", signal.SIGHUP)

    def on_message(message, send, _):
        if (message.procedure, message.kind) == (moment, CALL):
            b.signal("agent", signal.SIGSTOP), b.sh(f"mount -n --bind {other} {disk}")
        elif message.procedure == moment:
            b.signal("agent", signal.SIGCONT)
        send()

    b.relay_peers(on_message)
    for manner, moment in ("", FINISH), (FOR_LIBVIRT[0], FINISH), (FOR_LIBVIRT[0], PREPARE):
        a.virsh("start web")
        said = migrate(a, f"{manner} --migrateuri tcp://b", RELAY)
        if moment == PREPARE:
            return ["b's QEMU has started on another file"] * ("has changed since it was proven" not in said or not a.state().startswith("running"))
        assert not said, said
        if any(it.samefile(other) for it in Path(f"/proc/{b.qemu()}/fd").glob("*") if it.exists()):
            return ["the guest has moved onto another file"]
        b.virsh("destroy web"), b.sh(f"umount -nl {disk}")


def blank(a, b):
    for host in a, b:
        host.sh("truncate -s 16M /var/base; qemu-img create -qf qcow2 -F raw -b /var/base /var/web; chmod 666 /var/base /var/web")
    define(a, "type='raw'/><source file='[^']*'", "type='qcow2'/><source file='/var/web'"), a.virsh("start web")
    return ["a caller that is not peer to peer cannot copy a disk"] * bool(migrate(a, "--copy-storage-inc"))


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
    return refusals(a, b, OWN + FOR_LIBVIRT[:1], "cannot wake that disk")


def stale(a, b):
    a.boot_guest(mib=32)
    b.relay_peers(lambda it, send, ends: hang_up(*ends) if (it.procedure, it.kind) == (PREPARE, CALL) else send())
    assert migrate(a, f"{FOR_LIBVIRT[0]} --migrateuri tcp://b", RELAY), "the first call has not failed"
    a.virsh("snapshot-create-as web --disk-only --no-metadata")
    return ["the first call's proof has judged the second"] * bool(migrate(a, "--bandwidth 16"))


def test():
    case = {it.__name__: it for it in (saved, log, uefi, agent, device, header, mount, late, blank, doorbell, stale)}[sys.argv[1]]
    a, b = Host("a"), Host("b")
    a.allow_postcopy(), b.allow_postcopy()
    return case(a, b)


main(test)
