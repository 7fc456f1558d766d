#!/usr/bin/env -S python3 -B
"""refusing-cut.py timeout=SECONDS route|reset: a postcopy is cut by a blackhole route on its destination, or by a firewall on its source that answers with resets.
Both agents live. The cut outlasts the timeout, and then heals. The call must say where the guest is."""

import sys

from rig import NOVA, POSTCOPY, TIMEOUT, Host, Mailbox, Nova, main, say, sh, wait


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
    wait(lambda: a.phase() == "failed", TIMEOUT + 120, "the source's timeout")
    wait(lambda: nova.said, 3)
    if "route" in sys.argv:
        if not wait(lambda: not b.qemu(), 20):
            return ["a route has passed for a dead agent, so the guest outlives its timeout"]
        b.sh(f"ip route delete blackhole {a.ip}")
    else:
        sh(f"nsenter -t {a.holder.pid} -n nft delete table ip cut")
    a.slow(None)
    if not wait(lambda: nova.said and nova.record, 120):
        return ["the call does not end"]
    say(nova, "| on a:", a.state(), "| on b:", b.state())
    if nova.said != "success":
        return ["the call has failed, and the guest lives on"] * bool(b.qemu())
    has_moved = (nova.record, a.state()) == ("completed", "undefined") and b.qemu() and not Mailbox(b).wrong_pages()
    return ["the call has succeeded, and b does not have the only copy, whole"] * (not has_moved)


main(test)
