#!/usr/bin/env -S python3 -B
"""A caller names the domain's own host as the destination. It must be told so, and the domain must still be able to move."""
from rig import *

def test():
    a, b = Host("a"), Host("b")
    a.boot_guest(mib=32)
    say(said := a.virsh("migrate --live --p2p web qemu+tcp://a/system", proxied=True, check=False))
    if "own host" not in said:
        return ["the caller is not told the reason"]
    a.virsh("migrate --live --p2p web qemu+tcp://b/system", proxied=True)
    return [] if b.state().startswith("running") else ["it does not move afterwards"]

main(test)
