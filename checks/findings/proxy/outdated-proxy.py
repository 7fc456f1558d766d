#!/usr/bin/env -S python3 -B
"""The proxy outlives an upgrade. The doctor must say so, and the agent must leave no move to libvirt by way of a proxy that asks for no proof.

It needs no earlier release: it sends the order of 1d217ea's proxy by itself."""
from rig import *

def test():
    a, wrong = Host("a"), []
    doctor = lambda program: a.sh(f"{program} doctor --agent-config {a.dir}/agent.toml 2>&1 | grep ' decant-proxy '", check=False)
    sh(f"cp {W}/decant {W}/same; cp {W}/decant {W}/newer; echo >>{W}/newer")
    for program, verdict in [("decant", "ok"), ("same", "ok"), ("newer", "failed")]:
        say(said := doctor(f"{W}/{program}"))
        said.startswith(verdict) or wrong.append(f"the doctor does not say `{verdict}` of the proxy")
    a.boot_guest(mib=32, disk_more="<shareable/>")
    order = dict(uuid=a.virsh("domuuid web"), uri="qemu+tcp://b/system", host="b", persists=False, undefines_source=False,
                 allows_postcopy=False, allows_throttling=False, needs_tls=False)
    with socket.socket(socket.AF_UNIX) as agent:
        agent.connect(sh(f"find {a.dir}/run/decant/state -maxdepth 1 -type s"))
        agent.sendall(json.dumps({"start": ["1", order]}).encode() + b"\n")
        say(answer := agent.makefile().readline().strip())
    if "restart decant-proxy" not in json.loads(answer)["ended"].get("failed", ""):
        wrong.append("an old proxy is told to leave a move to libvirt")
    return wrong

main(test)
