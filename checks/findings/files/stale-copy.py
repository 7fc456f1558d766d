#!/usr/bin/env -S PYTHONPATH=checks/findings/proxy python3 -B
"""stale-copy.py: a move through the proxy fails at its pause, and leaves its copies in the caller's files. The guest is then defined on that host,
and must not start there. Once the caller has made those files anew, as a cloud does for an evacuation, it must."""

import rig
from domain import SHARED, Domain
from plain import Pick, migrate, start_hosts
from rig import wait
from tenant import SUSPEND


def test():
    a, b = start_hosts()
    domain = Domain("web", a, Pick(), has_state=False)

    def make_places():
        for disk in "vda", "vdc":
            b.sh(f"rm -f {domain.disks[disk]}")
            domain.create_image(b, disk, False)

    def try_start():
        """It has no shared disk there, whose lock would bar it."""
        b.sh(f"sed 's/web-vdb/other/' {SHARED}/web.xml >/run/web.xml; qemu-img create -f qcow2 {SHARED}/other.qcow2 18M")
        return b.virsh("create --paused /run/web.xml", check=False)

    make_places()
    a.on_call = lambda procedure: procedure == SUSPEND and b.virsh("destroy web")
    assert migrate(domain, b) and domain.host is a
    wait(lambda: b.state("web") == "undefined" and not b.path("/var/lib/libvirt/qemu/save/web.save").exists(), 60, "the destination to clear up")
    if "has not brought all its files" not in try_start():
        return ["the guest starts on what a failed move has left"]
    make_places()
    is_free = wait(lambda: not b.sh("ls /var/lib/libvirt/decant/away"), 60) and "error" not in try_start()
    return [] if is_free else ["the guest cannot start on new files"]


rig.main(test)
