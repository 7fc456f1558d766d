#!/usr/bin/env -S python3 -B
"""old-destination.py BINARY: the destination's agent is that one, of a release that drops checkpoints. The call must fail, and say why."""
from rig import *

def test():
    a, b = Host("a"), Host("b", agent=False)
    subprocess.Popen(b.enter() + [sys.argv[1], "agent", "--config", f"{b.dir}/agent.toml"], stderr=open(f"{b.dir}/agent.log", "a"))
    wait(lambda: " is up" in b.log("agent"), 60, "the old agent")
    a.define(mib=32)
    a.sh(f"cd {W}/shared && qemu-img create -qf qcow2 web.raw 16M && sed -i \"s,type='raw',type='qcow2',\" web.xml")
    a.virsh(f"define {W}/shared/web.xml"), a.virsh("start web"), a.virsh("checkpoint-create-as web monday")
    said = a.virsh("migrate --live --p2p --persistent web qemu+tcp://b/system", proxied=True, check=False)
    say(said or "success")
    if a.state().startswith("running"):
        return [] if "earlier release" in said else ["the call does not say why it failed"]
    return ["its checkpoint is lost"] * ("monday" not in b.virsh("checkpoint-list web", check=False))

main(test)
