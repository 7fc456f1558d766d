#!/usr/bin/env -S python3 -B
"""A QEMU before 11 can abort when a multifd migration fails. So a call that is passed on must not turn multifd on."""

import threading

from rig import PASSED_ON, Host, Mailbox, main, say, wait

MIGRATE = "migrate --live --parallel --parallel-connections 4 --compressed --comp-methods zstd --bandwidth 1 web qemu+tcp://b/system"


def test():
    a, b = Host("a"), Host("b")
    a.boot_guest(mib=64)
    for manner in "", f"--p2p {PASSED_ON} --auto-converge --auto-converge-initial 30":
        said = []
        threading.Thread(target=lambda it=manner, to=said: to.append(a.virsh(f"{MIGRATE} {it}", proxied=True, check=False)), daemon=True).start()
        wait(lambda it=said: it or '"active"' in a.virsh("qemu-monitor-command web query-migrate"), 60, "precopy")
        if '{"state":true,"capability":"multifd"}' in a.virsh("qemu-monitor-command web query-migrate-capabilities"):
            return ["QEMU 10 uses multifd"]
        if not manner and "leave that out" not in "".join(said):
            return [f"a caller that has prepared for multifd is not told why it fails: {said}"]
    a.virsh("migrate-setspeed web 1000")
    say(wait(lambda: said, 60, "the end"))
    return ["it has not moved over one connection"] * bool(said[0] or Mailbox(b).wrong_pages())


main(test)
