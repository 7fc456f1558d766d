#!/usr/bin/env -S python3 -B
"""A QEMU before 11 can abort when a multifd migration fails. So QEMU's stream must not turn multifd on."""

import threading

from rig import BY_STREAM, Host, Mailbox, main, say, wait

MIGRATE = "migrate --live --p2p --auto-converge --auto-converge-initial 30 --parallel --parallel-connections 4 --compressed --comp-methods zstd --bandwidth 1 web qemu+tcp://b/system"


def test():
    a, b = Host("a"), Host("b")
    a.boot_guest(mib=64, more=BY_STREAM)
    said = []
    threading.Thread(target=lambda: said.append(a.virsh(MIGRATE, proxied=True, check=False)), daemon=True).start()
    wait(lambda: said or '"active"' in a.virsh("qemu-monitor-command web query-migrate"), 60, "precopy")
    if '{"state":true,"capability":"multifd"}' in a.virsh("qemu-monitor-command web query-migrate-capabilities"):
        return ["QEMU 10 uses multifd"]
    a.virsh("migrate-setspeed web 1000")
    say(wait(lambda: said, 60, "the end"))
    return ["it has not moved over one connection"] * bool(said[0] or Mailbox(b).wrong_pages())


main(test)
