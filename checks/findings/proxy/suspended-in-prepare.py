#!/usr/bin/env -S python3 -B
"""`virsh suspend` succeeds on the source while the destination prepares. The guest must stay paused. It takes a way."""

from collections.abc import Callable

from rig import CALL, WAY_DISK, Host, Message, main, wait

PREPARE = 303


def test() -> list[str]:
    a, b = Host("a"), Host("b", agent=False)
    a.boot_guest(mib=32, disk_more=WAY_DISK)
    suspended: list[str] = []

    def suspend_at_prepare(message: Message, send: Callable[[], None], _ends: object) -> None:
        if (message.procedure, message.kind) == (PREPARE, CALL):
            suspended.append(a.virsh("suspend web", check=False))
        send()

    b.relay(suspend_at_prepare)
    b.start("agent")
    said = a.virsh("migrate --live --p2p web qemu+tcp://b/system", proxied=True, check=False)
    assert suspended == [""], (suspended, said)
    if not wait(lambda: (a if said else b).state() == "paused (user)", 30) or "running" in a.state() + b.state():
        return [f"the suspended guest is {a.state()} on a, and {b.state()} on b"]
    return []


main(test)
