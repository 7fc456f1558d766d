#!/usr/bin/env -S SUITE=trixie PYTHONPATH=checks/findings/proxy python3 -B
"""snapshot-as-a-move-fails.py: a move by QEMU's stream fails, and a tenant's snapshot comes as soon as its job has ended.
A copied disk is then a backing image, with the spare of a checkpoint's bitmap in it. The agent must still let go of the guest."""

import os
import signal

import rig
from domain import SHARED, Domain, prepare_storage
from local_disks import VolumeHost
from plain import Pick, migrate, restart
from rig import PERFORM, sh, wait


def test():
    sh(f"mount -n --bind -o nosymfollow,nodev {SHARED} {SHARED}")
    a, b = hosts = [VolumeHost("a"), VolumeHost("b")]
    prepare_storage(hosts)
    for host in hosts:
        host.serve(has_proxy=True)
    web, snapshots = Domain("web", a, Pick(), by_stream=True, has_state=False), []
    web.add_checkpoint("monday")
    for disk in "vda", "vdc":
        web.create_image(b, disk, is_layered=False)

    def on_message(call):
        if call.procedure == PERFORM:
            os.kill(b.qemu("web"), signal.SIGKILL)
        elif b'"block-dirty-bitmap-remove"' in call and b"decant-spare-" in call and not snapshots:
            snapshots.append(a.virsh("snapshot-create-as web later --disk-only --no-metadata --atomic", check=False))

    a.on_message = on_message
    said = migrate(web, b)
    wait(lambda: snapshots, 60, "the spares' removal")
    assert "error" not in snapshots[0], snapshots
    if "has stayed" not in said or not wait(lambda: [it["state"] for it in a.report()["vms"]] == ["running"], 60):
        return ["the move does not end, and the guest is still leaving"]
    return restart(web)


rig.main(test)
