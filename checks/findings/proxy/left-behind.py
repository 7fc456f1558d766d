#!/usr/bin/env -S python3 -B
"""left-behind.py CASE [stream]: the domain is destroyed in the precopy of a move through the proxy. It never left, so it must keep its autostart.

  ended       a's agent is down
  vouched     so is a's proxy
  unattended  so is b's agent"""

import os
import sys

from rig import WAY_DISK, Host, Nova, main, wait

CASE = sys.argv[1]


def test() -> list[str]:
    a, b = Host("a", mbit=20), Host("b")
    a.boot_guest(mib=64, disk_more=WAY_DISK)
    a.virsh("autostart web")
    Nova(a.connect().domain(), "b").await_precopy()
    down = [(a, "agent"), (a, "proxy"), (b, "agent")][: ["ended", "vouched", "unattended"].index(CASE) + 1]
    for host, part in down:
        host.kill(part)
    a.virsh("destroy web")
    a.slow(None)
    for host, part in reversed(down):
        host.start(part)
    wait(lambda: b.state() == "undefined", 60, "b's copy to end")
    has_autostart = wait(lambda: os.path.islink(f"{a.dir}/etc/libvirt/qemu/autostart/web.xml"), 60)
    return ["it never left, and has lost its autostart"] * (not has_autostart)


main(test)
