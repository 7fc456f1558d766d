#!/usr/bin/env -S python3 -B
"""silent-destination.py timeout=SECONDS: the destination falls silent just as the call begins. The call must fail within the timeout and 3 s."""
from rig import *

def test():
    a, b, wrong = Host("a"), Host("b"), []
    for vm, disk_more in ("web", ""), ("db", "<shareable/>"):
        a.boot_guest(vm, mib=32, disk_more=disk_more)
    # Or ARP would soon find that the host is gone.
    a.sh(f"ip neighbour replace {b.ip} lladdr 02:00:00:00:00:62 dev eth0 nud permanent")
    b.cut()
    moves = {vm: Nova(a.connect().domain(vm), "b") for vm in ("web", "db")}
    # A busy machine may be slow to get that far.
    wait(lambda: sh("pgrep -cx timeout", check=False) == "2" or any(it.said for it in moves.values()), 10)
    wait(lambda: all(it.said for it in moves.values()), TIMEOUT + 3)
    for vm, nova in moves.items():
        say(vm, nova)
        wrong += [f"{vm}'s call has not failed"] * (not nova.said) + [f"{vm} is {a.state(vm)}"] * (not a.state(vm).startswith("running"))
    return wrong

main(test)
