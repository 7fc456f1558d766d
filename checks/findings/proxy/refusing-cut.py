#!/usr/bin/env -S python3 -B
"""refusing-cut.py timeout=SECONDS route|reset: a postcopy is cut by a blackhole route on its destination, or by a firewall on its source that answers with resets.
Both agents live. Once the call has failed, the guest must be gone from the destination."""

import sys

from rig import NOVA, POSTCOPY, TIMEOUT, Host, Nova, main, say, sh, wait


def test():
    a, b = Host("a", mbit=20), Host("b")
    a.boot_guest()
    nova = Nova(a.connect().domain(), "b", NOVA | POSTCOPY)
    nova.await_postcopy(b)
    if "route" in sys.argv:
        b.sh(f"ip route add blackhole {a.ip}")
    else:
        chain = "add table ip cut; add chain ip cut in { type filter hook input priority 0; }"
        sh(f"nsenter -t {a.holder.pid} -n nft '{chain}; add rule ip cut in ip saddr {b.ip} ip protocol tcp reject with tcp reset'")
    wait(lambda: nova.said, TIMEOUT + 120, "the call's end")
    say(nova)
    assert nova.said != "success", "the cut came too late"
    return ["the call has failed, and the guest lives on"] * (not wait(lambda: not b.qemu(), 20))


main(test)
