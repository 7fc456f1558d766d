"""Moves of the soak's domain with no fault, and its next start. A way is `proxy-engine` or `proxy-stream`."""

import random
import sys
from collections.abc import Sequence

from domain import SHARED, Domain, prepare_storage
from hosts import Host
from judge import Violation
from rig import say, sh, wait

WAY = next((it for it in sys.argv if it.startswith("proxy-")), "proxy-engine")
WHOLE = "--copy-storage-all --migrate-disks vda,vdc"


class Pick(random.Random):
    """Takes a local or a shared base, a format for the plain disks, and otherwise the first choice."""

    format, shares_base = "qcow2", False

    def choice(self, of: Sequence[str]) -> str:
        if "a shared base" in of:
            return of[0] if self.shares_base else of[1]
        return self.format if self.format in of else of[0]


def start_hosts() -> list[Host]:
    sh(f"mount -n --bind -o nosymfollow,nodev {SHARED} {SHARED}")
    hosts = [Host("a"), Host("b")]
    prepare_storage(hosts)
    for host in hosts:
        host.serve(has_proxy=True, trusts_peers=False)
    return hosts


def await_agent(domain: Domain) -> None:
    wait(lambda: any(it["spec"]["name"] == domain.name and it["state"] == "running" for it in domain.host.report()["vms"]), 60, "the agent")


def migrate(domain: Domain, to: Host, options: str = WHOLE, defines: bool = True) -> str:
    """Gives virsh's complaint, if any."""
    source = domain.host
    await_agent(domain)
    options += " --persistent --undefinesource" * defines
    said = source.virsh(f"migrate --live --p2p {options} {domain.name} qemu+tcp://{to.name}/system", proxied=True, check=False)
    say(f"{source.name} to {to.name}: {said or 'moved'}")
    if to.state(domain.name).startswith("running"):
        domain.host = to
    domain.await_writes()
    return said


def restart(domain: Domain) -> list[str]:
    """Gives what is wrong at the guest's next start."""
    domain.host.virsh(f"destroy {domain.name} --graceful")
    try:
        refusal = domain.start(domain.host)
    except Violation as violation:
        return [str(violation)]
    return [f"it cannot start again: {refusal}"] if refusal else []
