#!/usr/bin/env -S python3 -B
"""The destination's agent fails when libvirt has started its QEMU, and libvirtd never notices that it has hung up.

QEMU's stream follows at once, and must not meet that QEMU. Without the argument `stream` the call allows postcopy.
"""
import glob
from rig import *

def test():
    a, b = Host("a"), Host("b", agent=False, proxy=False, libvirtd_conf="auth_unix_rw = 'none'\nkeepalive_interval = -1\n")
    def take_socket(message, send, _):
        # The stream's QEMU, which comes second, has a socket of that name too.
        taken or taken.extend(sh(f"rm -f {path}") for path in glob.glob(f"{b.dir}/var/lib/libvirt/qemu/decant-*.sock"))
        send()
    b.relay(take_socket, passes_hang_ups=False)
    b.start("agent")
    a.allow_postcopy(), b.allow_postcopy()
    a.define("web", mib=32)
    a.virsh("start web")
    said = a.virsh(f"migrate --live --p2p {'--postcopy' * (WAY != 'stream')} web qemu+tcp://b/system", proxied=True, check=False)
    say(a.log("proxy"))
    assert taken and a.has_served_by("stream"), "b did not fail after its Prepare"
    return [] if b.state("web").startswith("running") else [f"web did not move: {said}"]

taken = []
main(test)
