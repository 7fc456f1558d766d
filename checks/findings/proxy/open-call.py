#!/usr/bin/env -S python3 -B
"""open-call.py released=a: a's agent is upgraded while the last release has left a migration to libvirt, and bars the guest from resuming.
The new agent must refuse to start, and name the step. Once the old one has ended that call, the new one starts, and moves the guest."""

import threading
from pathlib import Path

import rig
from rig import Host, Mailbox, W, main, say, wait


def test() -> list[str]:
    a, b = Host("a"), Host("b", agent=False)
    rig.RELEASED = "b"
    b.start("agent")
    a.boot_guest(mib=64)
    a.slow(2)
    command = "migrate --live --p2p --listen-address 0.0.0.0 web qemu+tcp://b/system"
    caller = threading.Thread(target=a.virsh, args=(command, True, False))
    caller.start()
    wait(lambda: '"active"' in a.virsh("qemu-monitor-command web query-migrate"), 60, "precopy")
    a.kill("agent")
    say(said := a.sh(f"timeout 20 {W}/decant agent --config {a.dir}/agent.toml", check=False))
    if "run that release until the file is gone" not in said or "web.json" not in said:
        return ["the new agent has not refused to start"]

    rig.RELEASED = "a"
    a.start("agent")
    a.virsh("domjobabort web")
    a.slow(None)
    caller.join()
    wait(lambda: not any(Path(f"{a.dir}/var/lib/libvirt/decant-escorted").iterdir()), 60, "the call's end")
    a.kill("agent")
    rig.RELEASED = "proxy"
    a.start("agent")
    said = a.virsh("migrate --live --p2p web qemu+tcp://b/system", proxied=True, check=False)
    return [f"it does not move afterwards: {said}"] * bool(said or Mailbox(b).wrong_pages())


main(test)
