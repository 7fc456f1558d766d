#!/usr/bin/env -S python3 -B
"""The destination has a copy of the disk at its path. Neither the engine nor QEMU's stream may take the guest there.

It takes a way."""
from rig import *
import sys

def test():
    a, b = Host("a"), Host("b")
    a.boot_guest(mib=32, disk_more=WAY_DISK)
    b.sh(f"cp -a {W}/shared {W}/copy && mount -n --bind {W}/copy {W}/shared")
    migrate = lambda: a.virsh(f"migrate --live --p2p web qemu+tcp://b/system", proxied=True, check=False)
    say(migrate())
    if not a.state().startswith("running"):
        return [f"the guest left for another disk; on b it is {b.state()}"]
    b.sh(f"umount -n {W}/shared")
    say(migrate())
    assert a.has_served_by(WAY)
    return [] if b.state().startswith("running") else ["the guest does not move with its own disk either"]

main(test)
