#!/usr/bin/env -S python3 -B
"""both-hosts-reboot.py timeout=SECONDS: the source loses power just before the pause, and the destination reboots before that is back.
The guest never ran there, so the source must put back what the move has taken away. Autostart stands for that.
With `released=b` the destination has the last release until it reboots."""

import threading
from collections.abc import Callable
from pathlib import Path

import rig
from rig import CALL, Host, Message, Nova, main, wait

SUSPEND = 34


def test() -> list[str]:
    a, b, reached = Host("a", agent=False), Host("b"), threading.Event()

    def hold_suspend(message: Message, send: Callable[[], None], _: object) -> None:
        if (message.procedure, message.kind) == (SUSPEND, CALL):
            reached.set()
        if not reached.is_set():
            send()

    settings = Path(f"{a.dir}/agent.toml")
    without_relay = settings.read_text()
    a.relay(hold_suspend)
    a.start("agent")
    a.boot_guest(mib=32)
    a.virsh("autostart web")
    Nova(a.connect().domain(), "b")
    wait(reached.is_set, 60, "the pause")
    a.power_off()
    settings.write_text(without_relay)
    wait(lambda: b.phase() == "failed", 60, "b to give up")
    record = "decant-unused-arrivals" if rig.RELEASED else "decant/ledger/outcomes"
    wait(Path(f"{b.dir}/var/lib/libvirt/{record}").exists, 30, "b's record")
    rig.RELEASED = None
    b.power_off()
    b.boot(proxy=False)
    a.boot(proxy=False)
    return ["the source stays in doubt"] * (not wait(lambda: "web" in a.virsh("list --all --autostart"), 30))


main(test)
