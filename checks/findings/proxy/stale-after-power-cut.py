#!/usr/bin/env -S python3 -B
"""A call that is passed on copies a local disk. The source loses power once the guest runs on the destination, and the guest then shuts down.
The source must not start it on the disk that it has left. With `unattended`, its agent is not back."""
import sys
import threading

from rig import FINISH, NOVA, PASSING_ON, RELAY, REPLY, Host, Nova, main, wait

NON_SHARED_DISK = 1 << 6


def hold_finish(message, send, _):
    if (message.procedure, message.kind) == (FINISH, REPLY):
        threading.Event().wait()
    send()


def test():
    a, b = Host("a"), Host("b")
    b.relay_peers(hold_finish)
    a.boot_guest(mib=32)
    for host in a, b:
        host.sh("truncate -s 16M /var/local.raw")
    a.virsh("attach-disk web /var/local.raw vdb --subdriver raw --live --config")
    Nova(a.connect().domain(), RELAY, NOVA | NON_SHARED_DISK, migrate_uri="tcp://b", migrate_disks="vdb", **PASSING_ON)
    wait(lambda: b.state().startswith("running"), 120, "the guest to run on b")
    a.power_off()
    b.virsh("destroy web")
    a.boot(agent="unattended" not in sys.argv, proxy=False)
    a.virsh("start web", check=False)
    return ["it has started on the disk that it left"] * a.state().startswith("running")


main(test)
