#!/usr/bin/env -S SUITE=trixie PYTHONPATH=checks/findings/proxy python3 -B
"""silent-copy.py [WAY]: once the disks are in step and the RAM is under way, the connection of one disk's copy goes silent.
The others work, so QEMU pauses the guest. It may stand still for 10 s, and a cut in a copy may add 5 (A10)."""

import re
import time

import rig
from domain import Domain
from plain import WAY, WHOLE, Pick, await_agent, start_hosts
from rig import say, wait

PROXIED = "virsh -q -c qemu+unix:///system?socket=/run/decant/libvirt-sock"


def test():
    a, b = start_hosts()
    domain = Domain("web", a, Pick(), by_stream=WAY == "proxy-stream", has_state=False)
    for disk in "vda", "vdc":
        domain.create_image(b, disk, False)
    await_agent(domain)
    a.slow(100)
    call = a.spawn(f"{PROXIED} migrate --live --p2p {WHOLE} web qemu+tcp://b/system")

    def by_port(counter):
        sockets = a.sh("ss -Htni state established dport = 7402")
        return {port: int(count) for port, count in re.findall(rf"{a.ip}:(\d+) +{b.ip}:7402\s+[^\n]*?{counter}:(\d+)", sockets)}

    def ram_goes():
        sent = re.search(r"memory_processed: (\d+)", a.virsh("domjobinfo web --rawstats", proxied=True, check=False))
        return sent and int(sent[1]) > 1 << 20

    wait(ram_goes, 60, "the RAM")
    # The guest writes to its disks without end, and QEMU answers only on their connections.
    sent, received = by_port("bytes_acked"), by_port("bytes_received")
    port = max((it for it in sent if sent[it] > 1 << 20), key=received.get)
    b.sh(f"nft 'add table inet t; add chain inet t i {{ type filter hook input priority 0; }}; add rule inet t i tcp sport {port} drop'")
    size, grew_at, standstill, deadline = -1, time.time(), 0, time.time() + 200
    while time.time() < deadline and (call.poll() is None or time.time() - grew_at > 0.5):
        if (now := domain.console.stat().st_size) != size:
            size, grew_at = now, time.time()
        standstill = max(standstill, time.time() - grew_at)
        time.sleep(0.02)
    say(f"the guest stood still for {standstill:.1f} s")
    assert standstill > 5 and a.state().startswith("running"), "the cut has missed the copy"
    return [f"the guest stood still for {standstill:.0f} s"] * (standstill > 17)


rig.main(test)
