#!/usr/bin/env -S python3 -B
"""libvirt can miss the end of a disk's copy as it aborts a migration, and then waits until the next abort. That is a race inside libvirtd.
So here a relay keeps the aborted job of a passed-on call open instead. The source's agent must repeat the abort, and make none of its own before."""
import threading

from rig import CALL, FINISH, NOVA, PASSING_ON, RELAY, Host, Nova, main, wait

ABORT_JOB, NON_SHARED_DISK = 164, 1 << 6
calls, may_finish = [], threading.Event()


def note_call(message, send, _):
    if message.kind == CALL:
        calls.append(message.procedure)
    send()


def hold_finish(message, send, _):
    if (message.procedure, message.kind) == (FINISH, CALL):
        may_finish.wait()
    send()


def test():
    a, b = Host("a", mbit=2, agent=False), Host("b")
    a.relay(note_call)
    a.start("agent")
    b.relay_peers(hold_finish)
    a.boot_guest(mib=32)
    a.sh("head -c 64M /dev/urandom >/var/local.raw")
    b.sh("truncate -s 64M /var/local.raw")
    a.virsh("attach-disk web /var/local.raw vdb --subdriver raw --live --config")
    nova = Nova(a.connect().domain(), RELAY, NOVA | NON_SHARED_DISK, migrate_uri="tcp://b", migrate_disks="vdb", **PASSING_ON)
    wait(lambda: nova.stats.get("disk_total"), 120, "the disk's copy")
    if ABORT_JOB in calls:
        return ["the agent has aborted a migration that nobody had"]
    a.connect(proxied=False).domain().AbortJob()
    a.slow(None)
    if not wait(lambda: ABORT_JOB in calls, 25):
        return ["nobody repeats the abort"]
    may_finish.set()
    wait(lambda: nova.said, 120, "the call to end")
    return [] if "canceled" in nova.said and a.state().startswith("running") else [f"{nova}; the guest is {a.state()}"]


main(test)
