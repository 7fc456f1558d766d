#!/usr/bin/env -S python3 -B
"""libvirtd-restarts.py CASE: a libvirtd restarts while QEMU's stream carries a domain for the proxy's caller.

  precopy   the destination's, in precopy. The guest must run on, with no operator
  command   the source's, in a disk's copy, while QEMU is busy with a suspend. The guest must live"""

import re
import sys
import threading
import time

from rig import BY_STREAM, Host, main, wait


def crawl(a: Host, options: str) -> list[str]:
    """Starts the call, and returns once it has sent something. The list gets what virsh says."""
    said: list[str] = []
    command = f"migrate --live --p2p {options} web qemu+tcp://b/system"
    threading.Thread(target=lambda: said.append(a.virsh(command, proxied=True, check=False)), daemon=True).start()
    wait(lambda: re.search(r"Data processed: +[\d.]+ [KM]iB", a.virsh("domjobinfo web")), 120, "the first bytes")
    return said


def precopy(a: Host, b: Host) -> list[str]:
    said = crawl(a, "--bandwidth 1")
    b.kill("libvirtd")
    if not wait(lambda: not b.qemu(), 30):
        a.virsh("migrate-setmaxdowntime web 2000000", check=False)
    assert wait(lambda: said, 120, "the call's end")[0]
    b.start("libvirtd")
    return [f"the guest is {a.state()}"] * (not wait(lambda: a.state().startswith("running"), 30))


def command(a: Host, b: Host) -> list[str]:
    a.sh("head -c 64M /dev/urandom >/var/local.raw")
    b.sh("truncate -s 64M /var/local.raw")
    a.virsh("attach-disk web /var/local.raw vdb --subdriver raw --live --config")
    a.slow(8)
    crawl(a, "--copy-storage-all --migrate-disks vdb")
    b.cut()
    threading.Thread(target=a.virsh, args=("suspend web", False, False), daemon=True).start()
    wait(lambda: re.match(r"(occupied|background job) \([1-9]", a.virsh("domcontrol web")), 60, "QEMU to be busy")
    a.kill("libvirtd")
    a.start("libvirtd")
    time.sleep(2)  # For its first command to reach QEMU.
    b.cut(False)
    a.slow(None)
    wait(lambda: not a.qemu() or '"return"' in a.virsh("qemu-monitor-command web query-status", check=False), 120, "libvirtd to look at QEMU")
    return ["the new libvirtd has killed the guest"] * (not a.qemu())


def test() -> list[str]:
    a, b = Host("a"), Host("b")
    a.boot_guest(mib=64, more=BY_STREAM)
    return {it.__name__: it for it in (precopy, command)}[sys.argv[1]](a, b)


main(test)
