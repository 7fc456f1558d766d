#!/usr/bin/env -S python3 -B
"""libvirtd never notices that a client has hung up. A move that the engine declines must still be made, by QEMU's stream.
With `both` the stream is declined too, after its Begin. The call must fail, and leave the domain no job.

This is `fallback-fails.py` without the luck: a relay between the agent and libvirtd keeps each connection open.
"""
from rig import *

def both(a: Host, b: Host) -> list[str]:
    """b once got the domain from a host whose clock is ahead, so it takes a's attempts for old ones."""
    b.start("agent")
    c = Host("c", agent=False, proxy=False)
    sh(f"gcc -O2 -shared -fPIC -o {W}/skew.so checks/outsider/skew.c")
    open(f"{W}/skew", "wb").write(struct.pack("q", 1800))
    c.start("agent", before=["env", f"LD_PRELOAD={W}/skew.so", f"SKEW={W}/skew"])
    c.start("proxy")
    for host in a, c:
        host.define(mib=32)
    move = "migrate --live --p2p web qemu+tcp://b/system"
    c.virsh("start web")
    c.virsh(move, proxied=True)
    b.virsh("destroy web")
    wait(lambda: not c.qemu() and not b.report()["vms"], 60, "the end of the first life")
    a.virsh("start web")
    said = a.virsh(move, proxied=True, check=False)
    say(a.log("proxy"))
    assert "b refuses" in said and "trying QEMU's own stream" in a.log("agent"), f"b did not decline both: {said}"
    return [] if a.state().startswith("running") and "None" in a.virsh("domjobinfo web") else ["the domain is not as it was"]

def test():
    a = Host("a", agent=False, proxy=False, libvirtd_conf="auth_unix_rw = 'none'\nkeepalive_interval = -1\n")
    b, wrong = Host("b", agent=False, proxy=False), []
    a.relay(lambda _, send, ends: send(), passes_hang_ups=False)
    a.start("agent")
    a.start("proxy")
    if "both" in sys.argv:
        return both(a, b)
    a.allow_postcopy(), b.allow_postcopy()
    # Only an agent can prove the disks. This one refuses the engine, and its cloud overcommits it.
    text = open(f"{b.dir}/agent.toml").read()
    open(f"{b.dir}/agent.toml", "w").write(text.replace("inject = true", "inject = false").replace("1000000", "1"))
    b.start("agent")
    # The source refuses the first after its Begin. The destination refuses the second.
    for vm, disk_more in ("web", "<shareable/>"), ("db", ""):
        a.define(vm, mib=32, disk_more=disk_more)
        a.virsh(f"start {vm}")
        said = a.virsh(f"migrate --live --p2p --postcopy {vm} qemu+tcp://b/system", proxied=True, check=False)
        say(f"{vm}: {said or 'success'}; on b it is {b.state(vm)}")
        b.state(vm).startswith("running") or wrong.append(f"{vm} did not move: {said}")
    say(a.log("proxy"))
    assert wait(lambda: a.log("agent").count("trying QEMU's own stream") == 2, 30), "the engine did not decline both"
    return wrong

main(test)
