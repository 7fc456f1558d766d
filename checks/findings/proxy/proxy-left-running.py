#!/usr/bin/env -S python3 -B
"""usage: proxy-left-running.py BINARY_OF_1d217ea [untold]

The agents are upgraded, and the proxy is the old one, as the package leaves it. The destination has a copy of the disk at its path.
The guest must stay, and move once it has its own disk and a new proxy. With `untold` the old proxy passes the call on without asking its agent."""
import shutil
from rig import *

def test():
    a, b = Host("a", proxy=False), Host("b")
    # A host has a /var and a /run of its own, which may hide the checkout.
    old = shutil.copy(sys.argv[1], f"{W}/old-decant")
    a.start("proxy", before=("sh", "-c", 'shift; exec "$0" "$@"', old))
    a.boot_guest(mib=32, disk_more="<shareable/>")
    b.sh(f"cp -a {W}/shared {W}/copy && mount -n --bind {W}/copy {W}/shared")
    migrate = lambda: a.virsh(f"migrate --live {'' if 'untold' in sys.argv else '--p2p'} web qemu+tcp://b/system", proxied=True, check=False)
    say(migrate())
    if not a.state().startswith("running"):
        return [f"the guest left for another disk; on b it is {b.state()}"]
    b.sh(f"umount -n {W}/shared")
    a.kill("proxy"), a.start("proxy")
    say(migrate())
    return [] if b.state().startswith("running") else ["the guest does not move with its own disk either"]

main(test)
