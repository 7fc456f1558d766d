#!/usr/bin/env -S SUITE=trixie+devices PYTHONPATH=checks/findings/proxy python3 -B
"""failed-tpm.py [restart]: a guest writes to its TPM while that disk is full. Its move must be refused before Prepare, with the cause, until the guest is reset.
With `restart` it gets a new QEMU instead, and must be free to move before it has used its TPM."""

import sys

import rig
from domain import Domain
from plain import WHOLE, Pick, migrate, start_hosts
from rig import wait

PREPARE = 303


def test():
    a, b = start_hosts()
    # Only the TPM's disk fills, so QEMU does not stop the guest first.
    a.sh("mount -n --mkdir -t tmpfs -o size=1m,mode=711 tpm /var/lib/libvirt/swtpm")
    web, calls = Domain("web", a, Pick()), []

    def has_failed():
        # A write that is under way as the disk fills frees the old state's room, which is enough for every later one.
        a.sh("cat /dev/zero >>/var/lib/libvirt/swtpm/filler", check=False)
        return "tpm" in web.read_console().failed

    wait(has_failed, 60, "a write to the TPM to fail")
    a.sh("rm /var/lib/libvirt/swtpm/filler")
    for disk in "vda", "vdc":
        web.create_image(b, disk)
    b.on_call = calls.append
    said = migrate(web, b)
    if "failure mode" not in said or PREPARE in calls:
        return [f"the move is not refused for its TPM: {said}"]
    if "restart" in sys.argv:
        a.virsh("'destroy web; start --paused web'")
        wait(lambda: any(it["state"] == "paused" for it in a.report()["vms"]), 60, "the agent to list it")
        said = a.virsh(f"migrate --live --p2p {WHOLE} web qemu+tcp://b/system", proxied=True, check=False)
        return [f"after a restart: {said}"] * bool(said)
    boots = web.read_console().boots
    a.virsh("reset web")
    web.await_writes(boots + 1)
    return [] if wait(lambda: not migrate(web, b), 30) else ["it cannot move after a reset"]


rig.main(test)
