#!/usr/bin/env -S python3 -B
"""A call to the proxy copies a local disk. The source loses power once the guest runs on the destination, and the guest then shuts down.
The source must not start it on the disk that it has left. With `unattended`, its agent is not back. It takes a way."""
import sys
import threading
from pathlib import Path

from rig import CALL, CONFIRM, NOVA, WAY_DISK, Host, Nova, main, wait

NON_SHARED_DISK = 1 << 6


def hold_confirm(message, send, _):
    if (message.procedure, message.kind) == (CONFIRM, CALL) and not message[-1]:
        threading.Event().wait()
    send()


def test():
    a, b = Host("a", agent=False), Host("b")
    settings = Path(f"{a.dir}/agent.toml")
    without_relay = settings.read_text()
    a.relay(hold_confirm)
    a.start("agent")
    a.boot_guest(mib=32, disk_more=WAY_DISK)
    for host in a, b:
        host.sh("truncate -s 16M /var/local.raw")
    a.virsh("attach-disk web /var/local.raw vdb --subdriver raw --live --config")
    Nova(a.connect().domain(), "b", NOVA | NON_SHARED_DISK, migrate_disks="vdb")
    wait(lambda: b.state().startswith("running"), 120, "the guest to run on b")
    a.power_off()
    settings.write_text(without_relay)
    b.virsh("destroy web")
    a.boot(agent="unattended" not in sys.argv, proxy=False)
    a.virsh("start web", check=False)
    return ["it has started on the disk that it left"] * a.state().startswith("running")


main(test)
