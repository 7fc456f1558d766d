#!/usr/bin/env -S python3 -B
"""Each Prepare that the destination's agent calls fails, for either carrier. Nobody knows why, so the call must fail, and the next must move the guest."""

from rig import CALL, Host, hang_up, main, say

PREPARE = 303


def test():
    a, b = Host("a"), Host("b", agent=False, proxy=False)
    failed = []

    def fail_prepare(message, send, ends):
        if (message.procedure, message.kind) == (PREPARE, CALL) and len(failed) < 2:
            failed.append(message)
            hang_up(*ends)
        else:
            send()

    b.relay(fail_prepare)
    b.start("agent")
    a.define("web", mib=32)
    a.virsh("start web")
    said = a.virsh("migrate --live --p2p web qemu+tcp://b/system", proxied=True, check=False)
    say(a.log("proxy"))
    assert len(failed) == 2, "not both carriers were tried"
    if "has stayed" not in said or b.qemu() or not a.state().startswith("running"):
        return [f"the call has not failed cleanly: {said}"]
    said = a.virsh("migrate --live --p2p web qemu+tcp://b/system", proxied=True, check=False)
    return [] if b.state("web").startswith("running") else [f"web did not move: {said}"]


main(test)
