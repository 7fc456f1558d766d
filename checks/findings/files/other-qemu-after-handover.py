#!/usr/bin/env -S SUITE=trixie PYTHONPATH=checks/findings/proxy python3 -B
"""other-qemu-after-handover.py [chosen]: a source that lacks decant's hook loses power before Confirm. Before its agent is back, someone starts a rescue
system under the domain's name and UUID. Once that has ended, the source must still not start the guest on its old disks.
With `chosen` an operator has first removed the start blocker, as the hook says, so the disks must stay."""

import sys
import threading
from pathlib import Path

import rig
from domain import IMAGES, SHARED, Domain, prepare_storage
from hosts import DECANT, Host, start_controller
from judge import Violation
from plain import Pick
from rig import CONFIRM, say, sh, wait


def await_records(host):
    """An agent sees to its records after each scan."""
    scans = set()
    wait(lambda: scans.add(host.report().get("scanned_us")) or len(scans - {None}) > 2, 60, "the agent's scans")


def test():
    sh(f"mount -n --bind -o nosymfollow,nodev {SHARED} {SHARED}")
    a, b = hosts = [Host("a"), Host("b")]
    prepare_storage(hosts)
    for host in hosts:
        host.serve()
    controller, confirms = start_controller(hosts), threading.Event()
    web = Domain("web", a, Pick(), has_state=False)
    wait(lambda: "running" in sh(f"{DECANT} vm list"), 60, "the controller to list it")
    a.sync()
    a.on_call = lambda procedure: procedure == CONFIRM and (confirms.set(), threading.Event().wait())
    sh(f"{DECANT} vm migrate web --to b --no-wait")
    assert confirms.wait(90), "Confirm never came"
    # It would tell the source that the guest has left.
    controller.kill()
    a.power_off()
    a.on_call = lambda _: None
    web.host = b
    web.await_writes()
    b.virsh("destroy web --graceful")

    a.forget_unsynced()
    a.boot(agent=False, proxy=False)
    Path(SHARED, "rescue.xml").write_text(f"<domain type='qemu'><name>web</name><uuid>{web.uuid}</uuid><memory>16384</memory><os><type>hvm</type></os></domain>")
    a.sh("ln -sf /bin/true /etc/libvirt/hooks/qemu.d/decant" if "chosen" not in sys.argv else "rmdir /var/lib/libvirt/qemu/save/web.save")
    a.virsh(f"create {SHARED}/rescue.xml")
    a.revive()
    await_records(a)
    a.virsh("destroy web")
    if "chosen" in sys.argv:
        await_records(a)
        return ["its disks were set aside"] * ("decant-old" in a.sh(f"ls {IMAGES}"))
    try:
        refusal = web.start(a)
    except Violation as violation:
        return [f"the source starts the guest on its old disks: {violation}"]
    say("virsh start:", refusal)
    return [] if refusal else ["the source starts the guest"]


rig.main(test)
