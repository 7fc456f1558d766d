#!/usr/bin/env -S SUITE=trixie+devices PYTHONPATH=checks/findings/proxy python3 -B
"""Nova moves a server with a TPM twice, and its tenant then deletes it. No host may keep its TPM's state, and no definition may gain a backing chain.
As Nova does, each call gives the running domain's XML as the definition."""

import rig
from domain import Domain
from plain import WHOLE, Pick, await_agent, start_hosts
from rig import wait


def test() -> list[str]:
    a, b = hosts = start_hosts()
    web = Domain("web", a, Pick())
    chains = a.virsh("dumpxml --inactive web").count("<backingStore")
    for source, destination in (a, b), (b, a):
        await_agent(web)
        for disk in "vda", "vdc":
            destination.sh(f"rm -f {web.disks[disk]}")
            web.create_image(destination, disk)
        source.sh("virsh dumpxml --migratable web >/run/sent.xml")
        source.virsh(f"migrate --live --p2p --persistent --undefinesource --xml /run/sent.xml --persistent-xml /run/sent.xml {WHOLE} "
                     f"web qemu+tcp://{destination.name}/system", proxied=True)
        web.host = destination
        web.await_writes()
    wrong = ["its definition lists a chain that it did not"] * (a.virsh("dumpxml --inactive web").count("<backingStore") > chains)
    a.virsh("'destroy web; undefine web --managed-save --nvram'")
    left = lambda: [f"{host.name}:{path}" for host in hosts for path in web.state_files(host) if "permall" in path and "/decant/" not in path]
    wait(lambda: not left(), 15)
    return wrong + [f"the server is deleted, and its TPM's keys are still in {path}" for path in left()]


rig.main(test)
