#!/usr/bin/env -S python3 -B
"""`virsh suspend` succeeds on the source while a caller without `--p2p` has the destination prepare. The guest must stay paused."""

from collections.abc import Callable

from rig import CALL, RELAY, Host, Message, main, wait

PREPARE = 303


def test() -> list[str]:
    a, b = Host("a"), Host("b")
    a.boot_guest(mib=32)
    suspended: list[str] = []

    def suspend_at_prepare(message: Message, send: Callable[[], None], _ends: object) -> None:
        if (message.procedure, message.kind) == (PREPARE, CALL):
            suspended.append(a.virsh("suspend web", check=False))
        send()

    b.relay_peers(suspend_at_prepare)
    said = a.virsh(f"migrate --live --bandwidth 1 --migrateuri tcp://b web qemu+tcp://{RELAY}/system", proxied=True, check=False)
    assert suspended == [""], (suspended, said)
    if not wait(lambda: a.state() == "paused (user)", 30) or b.state().startswith("running"):
        return [f"the suspended guest is {a.state()} on a, and {b.state()} on b"]
    return []


main(test)
