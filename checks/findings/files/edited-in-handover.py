#!/usr/bin/env -S SUITE=trixie PYTHONPATH=checks/findings/proxy python3 -B
"""edited-in-handover.py [WAY]: the proxy's caller says --undefinesource, and someone defines the domain on the source in the handover.
That definition stays, and must not start the guest on the disks that it has left."""

import rig
from domain import SHARED, Domain
from judge import Violation
from plain import WAY, Pick, migrate, start_hosts
from rig import FINISH, say


def test():
    a, b = start_hosts()
    web = Domain("web", a, Pick(), by_stream=WAY.endswith("stream"), has_state=False)
    for disk in "vda", "vdc":
        web.create_image(b, disk, is_layered=False)
    b.on_call = lambda procedure: procedure == FINISH and a.virsh(f"define {SHARED}/web.xml")
    assert not migrate(web, b)
    assert a.state("web").startswith("shut off"), "the definition has gone"
    b.virsh("destroy web --graceful")
    try:
        refusal = web.start(a)
    except Violation as violation:
        return [f"the source starts the guest on its old disks: {violation}"]
    say("virsh start:", refusal)
    if not refusal:
        return ["the source starts the guest"]
    assert not web.start(b)
    return []


rig.main(test)
