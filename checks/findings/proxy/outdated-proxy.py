#!/usr/bin/env -S python3 -B
"""The proxy outlives an upgrade, and the doctor must say so."""
from rig import *

def test():
    a, wrong = Host("a"), []
    doctor = lambda program: a.sh(f"{program} doctor --agent-config {a.dir}/agent.toml 2>&1 | grep ' decant-proxy '", check=False)
    sh(f"cp {W}/decant {W}/same; cp {W}/decant {W}/newer; echo >>{W}/newer")
    for program, verdict in [("decant", "ok"), ("same", "ok"), ("newer", "failed")]:
        say(said := doctor(f"{W}/{program}"))
        said.startswith(verdict) or wrong.append(f"the doctor does not say `{verdict}` of the proxy")
    return wrong

main(test)
